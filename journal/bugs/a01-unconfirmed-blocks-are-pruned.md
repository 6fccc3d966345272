# A1. A producer prunes blocks that it has accepted and not confirmed

**Status:** fixed. **Found by:** outside review.

**How it showed.** Real processes: a producer that was cut off with one other node said `unconfirmed` for 200 blocks, then pruned 56 of them. The majority had a gap for good.

**Cause.** A block that waited for receipts kept its place for 1.5 s. After that only the neighbours' inventories counted, and the one neighbour had the block.

**Fix.** `chain/unconfirmed.rs` guards each block until it is confirmed or cannot be, and the producer says `busy` meanwhile. [The design](../unconfirmed-blocks.md) has the cases.

**Test.** `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`. On real processes the same cut now ends with `busy` at the 129th block, and no gap.

**Cost.** A producer without a quorum stops after one window, where it went on before. `publish_copies = 0` keeps the old behaviour.
