# V4. A chain that begins above height 1 reports a gap below its first block

**Status:** open. **Found by:** a tester of the promises.

**How it showed.** A sole producer began at height 4, and every node reported a gap of 1 to 3, on real processes. The fix of [C10](c10-silent-gap-after-a-new-key.md) caused it. That fix stays, since a silent gap is worse.

**Cause.** A key's first header cannot say whether an earlier key signed the heights below it.

**Fix.** None.

**Test.** `the_heights_below_the_first_block_of_a_chain_are_no_gap` in `crates/rhizome-lab/tests/control_plane/watermark.rs`.

**Cost.** None.

**Still open.** A client gets one `gap` for heights that never had a block. Begin at height 1, or ignore gaps below the chain's first height. To a node with an empty disk, a new chain and a replaced key look the same, so a cure needs the roster to name the chain's first height. That was not tried. The test is expected to fail.
