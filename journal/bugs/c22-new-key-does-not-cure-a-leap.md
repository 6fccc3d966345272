# C22. A new key does not cure a sole producer's wrong leap

**Status:** fixed. **Found by:** outside review.

**How it showed.** After 100 blocks at wrong heights and a new key, every node kept only 28 blocks of the chain, for good.

**Cause.** Blocks that the roster disowned still counted for `retain_blocks`.

**Fix.** They no longer count.

**Test.** `a_new_key_cures_a_sole_producers_wrong_leap` in `crates/rhizome-lab/tests/control_plane/watermark.rs`. It has no real-process
case.

**Cost.** Disowned blocks stay on disk beside the window until the watermark passes them. After a whole window of wrong blocks the true
heights are closed, which is final. Only `positions = "given"` prevents that.
