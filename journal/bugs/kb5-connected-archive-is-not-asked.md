# KB5. A node says "no" without asking its archive, or after a failed read

**Status:** fixed. **Found by:** a tester of the clients. The failed read was found by reading.

**How it showed.** An archive had a block that all other nodes had pruned. Every node said 404 if the archive's node had lost the block's file, or had an empty disk and a silent judge. Real processes, 2 runs of 2 each.

**Cause.** [I2](i2-archive-is-not-asked-after-a-lost-disk.md)'s fix guessed from the log which heights an archive may have. The reader also gave the mesh "no block" for a read that had only failed.

**Fix.** The node asks its archive for every block that its disk cannot supply, and the guess is gone. The archive's copy mends a lost file. A failed read leaves the node in doubt.
An archive's "no" says nothing of the disk, which may have got the block meanwhile.

**Test.** `a_node_that_has_lost_a_file_asks_its_archive_*` and `a_block_is_not_denied_while_its_only_holder_fails_to_read_it` in `crates/rhizome/tests/processes/archive.rs`.

**Cost.** An archive is asked about new heights too. A silent one delays its node's fetches by 200 ms, and turns each 404 by hash into a 503, as it did for old heights.
