# ND1. A receipt outlives the disk that gave it, and a height gets two 201s

**Status:** open. **Found by:** a tester of [KD6](kd6-second-heir-keeps-a-stray.md)'s fix, on real processes. The bug is older than that fix.

**How it showed.** A witness gave a receipt for a block that still lacked its quorum, got an empty disk, and was healthy again before that `PUT` had ended. A slow witness then completed the quorum, so the block had a 201 on two disks of four.
After a second disk was replaced, a rival got a 201 too. 8 runs of 8.

**Cause.** A producer counts a receipt for its whole wait of 10 s. A returning witness learns only that the block has no quorum *yet*, and takes that for never. This is the unstable quorum of diskless recovery (Michael, Ports, Sharma and Szekeres, 2017).

**What to do.** Leave the witness down for over 10 s, as [the manual](../../docs/operating.md#replace-a-disk-or-restore-a-backup) says. That prevented it in three real runs of three. By reading, a producer that is frozen in mid-wait may count a receipt for longer.

**Tried and undone** (`031dfe12`, `948a34ae`). If a source held a block without a quorum, the witness asked again 10 s after its start, and was not healthy until then. That cured the first case. A second tester then showed on real processes:

| Find | What happened |
|---|---|
| NF1 | If no source holds the block at the return, the witness does not ask again. A producer without stake, or a short cut, still gave two 201s. |
| NF2 | The witness copied the block, and forgot it on the denials of its first seconds. That was mended. |
| NF3 | One old stray in the window made every start healthy 10 s later. An emptied witness with 40 % held 201s up for as long. |
| NF4 | After a plain restart, a witness with 40 % asked again while another was down, and copied a stray that it had ruled out. The true block then got 409. |

So the bug stayed, the manual's pause was needed anyway, and plain restarts could now lose a height.

**Left to try.** Every witness asks once more after each start, and copies only blocks that have gained a holder. Or a producer asks again for any receipt that is older than the time which a return must take.

**Test.** `a_witness_stores_a_block_that_the_receipt_of_its_lost_disk_*` and the test after it, in `crates/rhizome-lab/tests/control_plane/returns.rs`, are expected to fail. The third shows that the pause suffices.
