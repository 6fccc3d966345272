# B53. An overlapping `PUT` closes a height whose write has failed

**Status:** open. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** The sync of block 2 failed once, and its client got 507. Block 3 had been put meanwhile, and got 201. Block 2 then got 409. Real processes.

**Cause,** from reading. A producer signs no height below its newest. A failed write drops its own block, and leaves the later ones in line.

**Proposed fix.** Fail the blocks that wait behind a failed one too, or keep that height open for the same bytes. It has not been tried.

**Test.** `a_height_whose_write_failed_can_be_put_again_although_a_later_put_overlapped` in `crates/rhizome-lab/tests/control_plane/signing.rs` is expected to fail.
