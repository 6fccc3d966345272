# W4. A hidden producer's `publish_copies` is capped at the number of its sentries

**Status:** fixed. **Found by:** a tester of the witnesses.

**How it showed.** With 8 asked for, a 201 rested on 7 copies, and on one if the sentries were the listed witnesses.

**Cause.** The cap and the right to settle went by the possible neighbours alone.

**Fix.** They go by the witnesses too, and a producer that asks for more than two copies never settles.

**Test.** `a_hidden_producer_gets_as_many_copies_as_it_asks_for` and `a_quorum_of_witnesses_is_not_enough_for_a_producer_that_asks_for_more_copies` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** None.
