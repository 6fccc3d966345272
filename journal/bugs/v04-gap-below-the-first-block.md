# V4. A chain that begins above height 1 reports a gap below its first block

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** A sole producer began at height 4, and every node reported a gap of 1 to 3, on real processes. The fix of [C10](c10-silent-gap-after-a-new-key.md) caused it. That fix stays, since a silent gap is worse.

**Cause.** A key's first header cannot say whether an earlier key signed the heights below it.

**Fix.** A sole producer that knows of no block skips from 0. Like any skip, that is no gap only once [the witnesses have proven it](../skips.md), and they do not where an earlier key has signed.
The roster may also name the chain's `first_height`. No lower height may be signed, and the watermark passes those without a gap.
A member's own `first_height` would not do, since the key before it may have left the roster.

**Test.** `the_heights_below_the_first_block_of_a_chain_are_no_gap` and `gaps_begin_at_the_height_at_which_the_roster_says_that_the_chain_does` in `crates/rhizome-lab/tests/control_plane/watermark.rs`, and `audit/positions.py late_start`.

**Cost.** One more setting of the roster. A node [refuses one that is above its blocks](first-height-above-confirmed-blocks.md).

**Limit.** Without the setting there is still one `gap` where several producers begin a chain, and a node that arrives after the pruning has those heights in its first. To such a node a new chain and a replaced key look the same.
