# D7. Block files that vanish under a running node are not fetched again

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** 62 s after `rm blocks/*` the node had fetched none of 40 again, listed them as held and said that it was ready. After `rm -r blocks` it stored nothing until a restart.

**Cause.** A file that had been written or read once was never looked at again unasked. Only the start made the folders.

**Fix.** The reader lists the folder every 3 s, and reads each block whose file is missing or too short. A write that finds its folder missing makes it again, and the next sync of a folder makes that durable. The data directory itself is not made again, nor is a dangling link replaced.
That first form let nodes whose whole directory was emptied or unmounted confirm blocks that a restart then lost, as a tester of catch-up and the API showed in 5 runs of 5. So no block is stored once both copies of the log have gone, which 0.2.0 missed too.

**Test.** `block_files_that_vanish_under_a_running_node_are_fetched_again_unasked` and `nodes_whose_logs_vanish_under_them_confirm_nothing` in `crates/rhizome/tests/processes/faults.rs`. On real processes both of the tester's cases had 50 files of 50, in one run each. Three tests had removed a folder to make writes fail, and now put a dangling link in its place.

**Cost.** One listing every 3 s, not measured. Wrong bytes of the right length are found by [reading the files again](b10-rotten-file-is-never-mended.md).
