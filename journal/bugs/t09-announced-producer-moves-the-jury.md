# T9. Announcing a producer changes who is polled

**Status:** fixed. **Found by:** a tester of readiness.

**How it showed.** With listed witnesses, a key that was announced for later turned healthy nodes to 503, or nodes that were cut off to ready and 404. Real processes, 3 runs of 3.

**Cause.** The jury went by the lists of the producers that had no `last_height`.

**Fix.** It goes by those whose terms cover the height: the block's for a confirmation, and the one after a node's newest for its polls.
A tester of the promises then showed heights that no term covers, and a jury that changed with the key since it included the producer. Those heights now go by the next term, and a producer is a juror only if that makes the lists alike.

**Test.** `a_producer_that_is_announced_does_not_change_who_is_polled` and `listed_witnesses_are_polled_before_the_first_term_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** With two listed witnesses, no other node is ready while one is down.
