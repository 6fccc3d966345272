# A node stays unready for a confirmed block that finds no place

**Status:** open in part. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** A node's position leaps by over 64 after a partition. Old blocks at the heights that it passed over have taken all places, so the headers of confirmed ones wait.
0.4.0 said "ready" without them. Once a waiting header excused nothing, the node stayed unready until the chain had moved on by a window.

**Cause.** `Room` bounds the blocks at heights that were not entered, and evicts none of them.

**Fix.** Such a height gets a place if most witnesses hold it, or if the node has inherited its block.

**What is open.** A block that exactly half of the witnesses show, because one is down and another has a shorter window, holds "ready" back and still gets no place. No answer is wrong.
To admit it on the word of fewer would let witnesses lead each other past the bound. That has not been tried.

**Test.** `old_blocks_at_heights_that_the_position_passed_over_keep_no_confirmed_one_out` in `crates/rhizome-lab/tests/control_plane/waivers.rs`.
`a_block_that_only_half_of_the_witnesses_show_finds_a_place` in `starved_nodes.rs` is expected to fail. The mixes count these stalls as `StarvedOfPlaces`.

**Cost.** A node may keep further blocks at such heights: those that most witnesses hold.
