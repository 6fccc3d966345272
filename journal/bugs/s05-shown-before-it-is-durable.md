# S5. A delivery is shown that is not durable, and comes twice

**Status:** fixed. **Found by:** outside review.

**How it showed.** The log's sync failed, the node was restarted on a full disk, and later the power went. The client saw height 2, lost its cursor, and got height 2 again.

**Cause.** What a failed sync leaves in the page cache can be read, and no later sync writes it. The start trusted its own sync, and only warned when the rewrite failed.

**Fix.** The start writes again, in place, whatever the two copies differ in, and syncs that. If this fails and so does a rewrite, the node does not start.

**Test.** `a_record_whose_sync_failed_is_not_shown_after_a_restart_on_a_full_disk` and `a_torn_batch_voids_no_cursor_although_the_disk_is_too_full_to_rewrite_the_log` in `crates/rhizome-store/src/tests/crashes.rs`. The story `shown_before_it_is_durable` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** Availability: a node whose disk takes no write at all does not start after such a failure.
