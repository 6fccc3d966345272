# ND1. A receipt outlives the disk that gave it, and a height gets two 201s

**Status:** partly fixed. **Found by:** a tester of [KD6](kd6-second-heir-keeps-a-stray.md)'s fix, on real processes. The bug is older than that fix.

**How it showed.** A witness gave a receipt for a block that still lacked its quorum, got an empty disk, and was healthy again before that `PUT` had ended. A slow witness then completed the quorum, so the block had a 201 on two disks of four.
After a second disk was replaced, a rival got a 201 too. 8 runs of 8.

**Cause.** A producer counts a receipt for its whole wait of 10 s. A returning witness learnt only that the block had no quorum *yet*, and took that for never. This is the unstable quorum of diskless recovery (Michael, Ports, Sharma and Szekeres, 2017).

**Fix.** If a source holds a block that has no quorum and that the witness lacks, the witness asks again once 10 s have passed since its start. With an empty disk it stays out of office until then. With any other it serves, and `status` is not healthy.
Its first denials of that block do not count against it later. With [those](kd6-second-heir-keeps-a-stray.md), it copied the block and then forgot it (NF2).

We did not have receipts expire sooner. Every slow block would then be asked about twice, and a witness would still have to outwait the shorter time.

**Test.** `a_witness_stores_a_block_that_the_receipt_of_its_lost_disk_confirms_after_its_return` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** Beside such a block, which one liar can name, a witness is healthy 10 s later, however old the block is (NF3). On real processes that was 10.6 to 10.9 s after a plain restart, for under 1 s. An emptied witness took office after 10.5 s, for 1.2 to 2.7 s, and one with 40 % held 201s up for as long.

**Still open (NF1).** If no source holds the block at the witness's return, it does not ask again. That takes a producer that is no witness or is briefly cut off, and a tester got two 201s both ways on real processes. `so_it_does_if_no_other_witness_had_the_block_at_its_return` is expected to fail.
Leaving the witness down for over 10 s prevents it, in two real runs and in the test after that one, and [the manual](../../docs/operating.md#replace-a-disk-or-restore-a-backup) now says so. By reading, a producer that is frozen in mid-wait may count a receipt for longer.
Left to try: every witness asks once more 10 s after each start, and is healthy only then. That changes every restart, and came too late for this release.
