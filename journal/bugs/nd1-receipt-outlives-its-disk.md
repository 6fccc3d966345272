# ND1. A receipt outlives the disk that gave it, and a height gets two 201s

**Status:** fixed. **Found by:** a tester of [KD6](kd6-second-heir-keeps-a-stray.md)'s fix, on real processes. The bug is older than that fix.

**How it showed.** A witness gave a receipt for a block that still lacked its quorum, got an empty disk, and was healthy again before that `PUT` had ended. A slow witness then completed the quorum, so the block had a 201 on two disks of four.
After a second disk was replaced, a rival got a 201 too. 8 runs of 8.

**Cause.** A producer counts a receipt for its whole wait of 10 s. A returning witness learnt only that the block had no quorum *yet*, and took that for never. This is the unstable quorum of diskless recovery (Michael, Ports, Sharma and Szekeres, 2017).

**Fix.** If a source holds a block that has no quorum and that the witness lacks, the witness asks again once 10 s have passed since its start. With an empty disk it stays out of office until then. With any other it serves, and `status` is not healthy.

We did not have receipts expire sooner. Every slow block would then be asked about twice, and a witness would still have to outwait the shorter time.

**Test.** `a_witness_stores_a_block_that_the_receipt_of_its_lost_disk_confirms_after_its_return` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** Beside such a block, which one liar can name, a witness is healthy 10 s later. The cure goes by time: a producer that is frozen in mid-wait may still count a receipt after its thaw. That was not tried.
