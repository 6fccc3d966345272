# D8. Nodes whose data directories are swapped for copies while they run confirm blocks that a restart loses

**Status:** fixed. **Found by:** a tester of the last fixes.

**How it showed.** On real processes, the directories of all three nodes were copied, and the copies moved into their place. Two more blocks got 201. After a restart they were 404 everywhere, and other bytes got 201, in 3 runs of 3. `4af0e06` does the same.

**Cause.** The log's records go to files that are open, and no longer in the directory. The check of [D7](d07-files-vanish-under-a-running-node.md) asks only whether a file of that name exists.

**Fix.** A sync fails unless the file's name still leads to the open file. If one of the log's two files is still the node's own, both are then written anew. If neither is, the node writes no log and stores no block until it is restarted.

**Test.** `nodes_whose_logs_are_replaced_by_copies_confirm_nothing` in `crates/rhizome/tests/processes/faults.rs`, and `a_file_that_is_swapped_for_a_copy_cannot_be_synced` and `a_log_is_written_anew_only_*` in `crates/rhizome-store/src/tests/real_disk.rs`.

**Cost.** Two `stat` calls for each sync, not measured, and two more open files. Blocks that were confirmed between the copy and the swap are gone, as with any old backup.
