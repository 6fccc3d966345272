# B3. Blocks at rounds that never began count towards the window

**Status:** open. **Found by:** the project, as [the cost of an earlier fix](c04-skipped-heights-erase-the-window.md).

**How it showed.** Simulated. With at most 64 rounds to a height and no judge, one producer signs its unused rounds, and pushes confirmed blocks out early. By reading, a clock does the same.

**Cause.** A clock, and a rise of the position by up to 64, name every height that they cover.

**Why no rule in the node cures it.** Take a host that gives every 32nd height. In one run those are rounds, and a producer fills the unused ones. In the other the chain is dense, the host reports in batches, and the other producers miss most of their turns.
The node sees the same. If it counts the blocks, the first run loses its window. If it does not, the second [fills its places and stops](x02-unnamed-blocks-compete-for-places.md). Only the consensus knows which rounds began, and a judge is how it says so.

**Test.** `nor_can_it_with_few_rounds_to_a_height` in `crates/rhizome-lab/tests/control_plane/watermark.rs` is expected to fail.
