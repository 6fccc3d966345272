# S3. A full disk stops a node for good, and it forgets cut-offs

**Status:** fixed. **Found by:** outside review.

**How it showed.** On real ext4, a relay whose window did not fit stopped delivering. Neither tiny blocks nor a restart with `retain_blocks = 4` cured it.

**Cause.** Only pruning frees space, pruning needs a record, and every 2,048 records or after a crash the log had to be rewritten, which needs a few MiB. One failed note also held back all later ones.

**Fix.** The store keeps a file, `reserve`, and gives it up when a rewrite finds no space. It then rewrites with few spare slots, and stores no block until the reserve is whole again. A reserve of the log's own size failed in the test, because the log grows while the first prunings free nothing, so it covers the longest that the log can become. A file is still removed only after the floor that passes it is durable, and a failed removal is tried again. A mirror that is only behind is mended in place. Failed notes are tried again together with later ones.

**Test.** `a_disk_that_is_too_small_for_the_window_goes_on_pruning_and_storing` and `no_file_goes_before_its_pruning_is_durable_wherever_a_full_disk_loses_power` in `crates/rhizome-store/src/tests/full_disk.rs`, and `a_full_disk_is_freed_by_pruning_although_the_log_must_be_rewritten` in `crates/rhizome-node/tests/disk_faults.rs`. The stories `small_disk`, `full_disk_and_power_loss`, `cut_off_on_a_full_disk_after_a_kill` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** 5.1 MiB of disk in a new directory, written at the first start, and 2.4 MiB once the log has its full length. Another program can still take the space in the moment when it is given up, and a file system that copies on write needs space for every record. The node then [removes the pruned files first](b58-full-disk-without-a-reserve.md). A node never prunes within `retain_blocks`, so a sole producer whose window does not fit needs a lower setting, which now works. Time was not measured.
