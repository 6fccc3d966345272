# ND1. A receipt outlives the disk that gave it, and a height gets two 201s

**Status:** fixed. **Found by:** a tester of [KD6](kd6-second-heir-keeps-a-stray.md)'s fix, on real processes. The bug is older than that fix.

**How it showed.** A witness gave a receipt for a block that still lacked its quorum, got an empty disk, and was healthy again before that `PUT` had ended. A slow witness then completed the quorum, so the block had a 201 on two disks of four.
After a second disk was replaced, a rival got a 201 too. 8 runs of 8.

**Cause.** A producer counts a receipt for its whole wait of 10 s. A returning witness learns only that the block has no quorum *yet*, and takes that for never. This is the unstable quorum of diskless recovery (Michael, Ports, Sharma and Szekeres, 2017).

**Tried and undone** (`031dfe12`, `948a34ae`). If a source held a block without a quorum, the witness asked again 10 s after its start, and was not healthy until then. That cured the first case. A second tester then showed on real processes:

| Find | What happened |
|---|---|
| NF1 | If no source holds the block at the return, the witness does not ask again. A producer without stake, or a short cut, still gave two 201s. |
| NF2 | The witness copied the block, and forgot it on the denials of its first seconds. That was mended. |
| NF3 | One old stray in the window made every start healthy 10 s later. An emptied witness with 40 % held 201s up for as long. |
| NF4 | After a plain restart, a witness with 40 % asked again while another was down, and copied a stray that it had ruled out. The true block then got 409. |

So the bug stayed, the manual's pause was needed anyway, and plain restarts could now lose a height.

**Fix.** The producer counts only [a stable quorum](../stable-quorums.md), and the manual's pause of 15 s is gone.

**Test.** `crates/rhizome-lab/tests/control_plane/stable_quorums.rs`, and the model in `crates/rhizome-node/tests/receipts_model.rs`.

**Cost.** One more round trip for a block that is under way at a start or a return, and for one that this process has not signed.
