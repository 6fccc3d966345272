# A node stays unready for a confirmed block that finds no place

**Status:** fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** A node's position leaps by over 64 after a partition. Old blocks at the heights that it passed over have taken all places, so the headers of confirmed ones wait.
0.4.0 said "ready" without them. Once a waiting header excused nothing, the node stayed unready until the chain had moved on by a window.

**Cause.** `Room` bounds the blocks at heights that were not entered, and evicts none of them.

**Fix.** Such a height gets a place if [over a third of the witnesses hold it](../witnessed.md), or if the node has inherited its block.
The first fix asked for most witnesses. With one down and one short window, only half showed the block.

**Test.** `old_blocks_at_heights_that_the_position_passed_over_keep_no_confirmed_one_out` in `crates/rhizome-lab/tests/control_plane/waivers.rs`.
`a_block_that_only_half_of_the_witnesses_show_finds_a_place` in `witnessed.rs`. The mixes no longer excuse these stalls.

**Cost.** A node may keep further blocks at such heights: those that over a third of the witnesses hold.
