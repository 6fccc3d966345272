# S12. After one failed write a producer is never ready again

**Status:** fixed. **Found by:** outside review.

**How it showed.** After one 507, a client that waited for `/readyz` before it asked again waited for ever.

**Cause.** Only storing a block cleared the error, and a sole producer gets no other block.

**Fix.** An error that is 3 s old is tested again, by writing and syncing a file as long as the block that failed. It does not just lapse, so a disk that still fails stays unready.

**Test.** `a_producer_is_ready_again_after_one_failed_sync` and `a_producer_is_not_ready_for_as_long_as_its_disk_takes_no_block` in `crates/rhizome-node/tests/disk_faults.rs`. The story `one_error_and_never_ready` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** One block's worth of writing every 3 s while the disk fails.
