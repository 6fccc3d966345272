# AB1. Under the host's finality, a start with a wrong roster abandons every block of the producer

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Each start with a typo in `max_block_size` marked all 158 own blocks `.abandoned`. The right roster removed no mark, and after the second such start every `PUT` got 503.

**Cause.** Such a start keeps the disowned blocks that the log does not show as confirmed, and under the host's finality it shows none.

**Fix.** The start marks nothing if the last roster left finality to the host. Under witnesses, a mark goes when its block is confirmed after all.

**Test.** `under_the_hosts_finality_a_start_with_a_wrong_roster_keeps_no_file_for_good` in `crates/rhizome-node/tests/disk_faults/removals.rs`, and `a_block_that_is_confirmed_after_all_is_pruned_like_any_other` in the store.

**Cost.** None.
