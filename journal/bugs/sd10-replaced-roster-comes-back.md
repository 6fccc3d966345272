# SD10. A replaced roster comes back after one failed removal

**Status:** fixed. **Found by:** the outside tester of disks.

**How it showed.** An edit of the roster file replaced a roster that had been put, and the removal of `roster` failed once. When the edit was undone, the reload took the old given roster.

**Cause.** The error was only logged.

**Fix.** The reload or the start fails, and the given roster stays in force until it has been removed.

**Test.** `a_given_roster_that_the_file_has_replaced_stays_gone_although_its_removal_failed_once` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** `POST /v1/roster/reload` can answer 507 `disk` or 503 `in_doubt`.
