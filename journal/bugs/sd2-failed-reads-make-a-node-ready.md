# SD2. Read errors at witnesses give a false "ready" and a false 404

**Status:** fixed. **Found by:** the outside tester of disks, on real processes.

**How it showed.** Two witnesses got EIO, or had no file descriptors. A returning node was ready without five confirmed blocks, and denied one by hash.

**Cause.** One failed read took a block out of the answers to polls.

**Fix.** [A poll lists what the log has](../custody.md#stored-and-waived), unless the file was found missing or wrong. A failed read only stops the offers for a while.

**Test.** `witnesses_whose_reads_fail_make_no_node_ready_without_their_blocks` in `crates/rhizome-lab/tests/control_plane/waivers.rs`.

**Cost.** The returning node is unready until some holder can read.
