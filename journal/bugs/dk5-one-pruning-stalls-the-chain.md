# DK5. Two minutes after all nodes restart, one pruning stalls the chain

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** All nodes restarted with 4,000 young blocks, on disks that took 1 ms to remove a file. 120 s later a block took 5 s on an idle network.

**Cause.** Those blocks expired together. Each file that awaited its removal counted as a largest block, and none of their places came free before all were gone. Confirmations and the epoch waited on the same thread.

**Fix.** A file counts by its block's length, and its place comes free as it goes. The notes thread turns to other work after 32 removals, and further ones get the disk's spare time.

**Test.** `new_blocks_are_stored_and_confirmed_while_the_files_of_a_large_pruning_go` in `crates/rhizome-node/tests/disk_faults/removals.rs`.

**Cost.** The space of a large pruning comes free later while live blocks are being written.
