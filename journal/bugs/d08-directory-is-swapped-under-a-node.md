# D8. Nodes whose data directories are swapped for copies while they run confirm blocks that a restart loses

**Status:** open. **Found by:** a tester of the last fixes.

**How it showed.** On real processes, the directories of all three nodes were copied, and the copies moved into their place. Two more blocks got 201. After a restart they were 404 everywhere, and other bytes got 201, in 3 runs of 3. `4af0e06` does the same.

**Cause.** The log's records go to files that are open, and no longer in the directory. The check of [D7](d07-files-vanish-under-a-running-node.md) asks only whether a file of that name exists.

**Fix.** None was tried. The next to try is to compare the device and inode of the log's path with those of the open file.

**Test.** `nodes_whose_logs_are_replaced_by_copies_confirm_nothing` in `crates/rhizome/tests/processes/faults.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it. Stop a node before you move or restore its files.
