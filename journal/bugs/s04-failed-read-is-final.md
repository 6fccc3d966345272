# S4. One failed read makes an intact block a 404 until a restart

**Status:** fixed. **Found by:** outside review.

**How it showed.** Three nodes ran out of file descriptors for one `GET` each. 30 s later all answered 404, by hash too, with their files intact.

**Cause.** Any error marked the block as damaged, a marked file was never read again, and only a neighbour's copy cleared the mark.

**Fix.** Every request reads the file, and a read that succeeds clears the mark. Twice a second the node also reads one block that the log has and the mesh lacks, and gives it back to the mesh. An error that says nothing about the file is a 503 `disk`. A repair now goes through a second file and a rename, so it cannot spoil the last copy, and a file that can be read is also durable.

**Test.** `a_read_that_fails_once_does_not_lose_the_block` and `a_block_whose_read_failed_is_offered_again_although_no_client_asks_for_it` in `crates/rhizome-node/tests/disk_faults.rs`, and `a_block_that_can_be_read_after_a_failed_repair_is_durable` in `crates/rhizome-store/src/tests/damage.rs`. The stories `files_run_out_for_a_moment`, `one_read_error` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** API: `BlockError::Disk`. A file that is really damaged is read up to about three times a second until it is repaired, and a repair needs room for a second file. Not measured.
