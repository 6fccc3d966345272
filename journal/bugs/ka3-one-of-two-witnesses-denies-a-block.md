# KA3. One new disk of two witnesses denies a confirmed block

**Status:** partly fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A hidden producer had two sentries, and got a 201 from one. That one lost its disk while the producer was down, and both said 404.

**Cause.** In a roster of three, either of two witnesses confirms the third member's block. An empty disk copied only from the other witness.

**Fix.** After any start it hears the producer too, if that is public or its pin.

**Test.** `an_emptied_one_of_two_witnesses_hears_the_producer_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** It takes no office while that producer is down.

**Still open (KD5).** Once a fourth member without stake has joined, nothing says that the window has blocks with one receipt. `so_it_does_after_a_fourth_member_has_joined` is expected to fail. Left to try: a handover whenever the roster grows past three.
