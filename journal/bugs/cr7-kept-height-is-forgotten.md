# CR7. An empty height gets `forgotten` although nobody has pruned it

**Status:** open. No fix has been tried yet. **Found by:** an outside tester of 0.6.0, on real processes.

**How it shows.** Among two producers with 800 scattered young blocks, old empty heights get 424 `forgotten` in place of 404. Every node still has block 1.

**Cause.** An answer to a poll has 400 bytes for its heights. One that needs more raises its floor, and the asker takes that for pruning.

**Cure to try.** Name the height in a denial's poll, so that the answer covers it.

**Test.** `an_empty_height_is_denied_below_hundreds_of_scattered_blocks` in `crates/rhizome-lab/tests/control_plane/known_issues.rs` is expected to fail.
