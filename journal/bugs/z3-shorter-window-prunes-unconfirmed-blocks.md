# Z3. A restart with a lower `retain_blocks` prunes accepted blocks

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** A producer without a quorum accepted 110 blocks, and restarted with a window of 64. It deleted 14 that nobody else had.

**Cause.** The watermark spared only 32 unreleased blocks, and none at all before the first release. The guard only held back new signatures.

**Fix.** The watermark passes no own block that needs its guard, from the first pruning after a start. The disk may keep as many blocks as the start found. Beyond that they are [abandoned](b7-other-producers-push-out-a-block.md).

**Test.** `a_restart_with_a_shorter_window_prunes_no_unconfirmed_block` in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`.

**Cost.** At a producer, a lower `retain_blocks` frees no space above the oldest unconfirmed block until that is confirmed.
