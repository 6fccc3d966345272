# V4. A chain that begins above height 1 reports a gap below its first block

**Status:** partly fixed. **Found by:** a tester of the promises.

**How it showed.** A sole producer began at height 4, and every node reported a gap of 1 to 3, on real processes. The fix of [C10](c10-silent-gap-after-a-new-key.md) caused it. That fix stays, since a silent gap is worse.

**Cause.** A key's first header cannot say whether an earlier key signed the heights below it.

**Fix.** The roster may name the chain's `first_height`. No lower height may be signed, and the watermark passes those without a gap.
A member's own `first_height` would not do, since the key before it may have left the roster.

**Test.** `gaps_begin_at_the_height_at_which_the_roster_says_that_the_chain_does` in `crates/rhizome-lab/tests/control_plane/watermark.rs`, and `audit/positions.py late_start`.

**Cost.** One more setting of the roster. A node [refuses one that is above its blocks](first-height-above-confirmed-blocks.md).

**Still open.** Without the setting a client still gets one `gap` for heights that never had a block. That has no cure: to a node with an empty disk, a new chain and a replaced key
show the same roster and the same headers. `the_heights_below_the_first_block_of_a_chain_are_no_gap` is expected to fail.
