# KA3. One new disk of two witnesses denies a confirmed block

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A hidden producer had two sentries, and got a 201 from one. That one lost its disk while the producer was down, and both said 404.

**Cause.** In a roster of three, either of two witnesses confirms the third member's block. An empty disk copied only from the other witness.

**Fix.** After any start it hears the producer too, if that is public or its pin. It does so in any roster with two witnesses and one producer, which may have grown from three (KD5).

**Test.** `an_emptied_one_of_two_witnesses_hears_the_producer_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`, and the two after it.

**Cost.** It takes no office while that producer is down.

**Not covered.** A roster that gains a second producer within the same window, and keeps its two witnesses. We have only read that.
