# B1. A window of far heights erases the chain's blocks

**Status:** open. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** Blocks 1 to 10 were confirmed, and the sole producer then signed 140 blocks from height 2^40. Block 10 was a 404 by hash, and a new key got 409 at 11. With 40 such blocks the new key cured it. Real processes.

**Cause,** from reading. A sole producer is trusted by default, as is each producer of a `"trusted"` roster. Its headers move the watermark of every node that is given no position, and a watermark never falls.

**Proposed fix.** Make `positions` a required line of the roster, and have `init` write `"given"` or a clock. It has not been tried.

**Test.** `a_whole_window_of_wrong_heights_erases_no_confirmed_block` in `crates/rhizome-lab/tests/control_plane/watermark.rs` is expected to fail.
