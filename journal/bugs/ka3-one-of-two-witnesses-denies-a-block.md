# KA3. One new disk of two witnesses denies a confirmed block

**Status:** partly fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A hidden producer had two sentries, and got a 201 from one. That one lost its disk while the producer was down, and both said 404.

**Cause.** In a roster of three, either of two witnesses confirms the third member's block. An empty disk copied only from the other witness.

**Fix.** After any start it hears the producer too, if that is public or its pin. With an empty disk it does so in any roster with two witnesses and one producer, which may have grown from three (KD5).

**Test.** `an_emptied_one_of_two_witnesses_hears_the_producer_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`, and the two after it.

**Cost.** It takes no office while that producer is down.

**Still open.** A backup in a roster that has grown passes for a sound disk: `and_so_does_a_restored_one_then` is expected to fail. We tried the wait after any start. With the producer down, one clean restart then made every node unready (MD4), which is far likelier, and we undid that.
A cure needs the epoch's record to say that the roster had three members.
