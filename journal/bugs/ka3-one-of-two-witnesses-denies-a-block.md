# KA3. One new disk of two witnesses denies a confirmed block

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A hidden producer had two sentries, and got a 201 from one. That one lost its disk while the producer was down, and both said 404.

**Cause.** In a roster of three, either of two witnesses confirms the third member's block. An empty disk copied only from the other witness.

**Fix.** Two witnesses need both for a confirmation, like any other two. 0.5.0 instead made a returning witness hear the producer. That missed a backup in a roster that had grown, and the wait after any start made every node unready (MD4).

**Test.** `one_of_two_witnesses_confirms_nothing_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`, and the three after it.

**Cost.** A producer with two sentries gets 503 `unconfirmed` while one is down. Its blocks still flow.
