# D1. After one write error, a request by hash gets 503 `disk` for good

**Status:** fixed. **Found by:** a tester of the store.

**How it showed.** A relay's disk refused a block that was asked for by hash. Once the watermark had passed its height, every request for it failed on a healthy disk. This came with the fix of S14, and was never released.

**Cause.** The mark of the failure was cleared only by another write, and a pruned height needs none.

**Fix.** Only a failure since the attempt began counts.

**Test.** `a_write_that_failed_earlier_does_not_fail_a_fetch_that_needs_none` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** None.
