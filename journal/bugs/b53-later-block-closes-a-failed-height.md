# B53. An overlapping `PUT` closes a height whose write has failed

**Status:** fixed. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** The sync of block 2 failed once, and its client got 507. Block 3 had been put meanwhile, and got 201. Block 2 then got 409. Real processes.

**Cause,** from reading. A producer signs no height below its newest. A failed write drops its own block, and leaves the later ones in line.

**Fix.** The producer remembers the 256 highest heights that its disk or signer has failed. They stay open, and no later header skips them. Failing the blocks behind a failed one would miss a `PUT` that arrives just after the failure.

**Test.** `a_height_whose_write_failed_*`, two tests in `crates/rhizome-lab/tests/control_plane/signing.rs`.

**Cost.** A failed height that the client leaves out is a `gap`, and no skip. A restart closes it as it does every height below the newest, and that 409 is true: nothing was sent.
