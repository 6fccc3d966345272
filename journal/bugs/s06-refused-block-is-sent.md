# S6. A block that was refused with 507 is sent and delivered

**Status:** fixed. **Found by:** outside review.

**How it showed.** The log's syncs failed, and the `PUT` got 507, which says that nothing was sent. After a restart the node sent the block.

**Cause.** A record whose sync failed may be in the file all the same. That was reported as a certain failure.

**Fix.** After such a failure the store rewrites the log at once. If that succeeds the record is gone, and 507 is true. Otherwise the answer is 503 `in_doubt`, which asks for the same bytes again.

**Test.** `a_signing_that_fails_for_certain_is_never_found_after_a_restart` in `crates/rhizome-store/src/tests/crashes.rs`, and `a_block_that_a_restart_sends_was_reported_as_in_doubt` in `crates/rhizome-node/tests/disk_faults.rs`. The story `refused_block_is_sent` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** API: `PublishError::InDoubt` and 503 `in_doubt`.
