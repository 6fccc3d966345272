# I2. After its node has lost its disk, an intact archive is never asked

**Status:** fixed. **Found by:** the outside tester of the clients.

**How it showed.** A node with an archive returned with an empty disk. The archive's blocks were then 404 by hash, and it got no `wanted`. Real processes, 3 runs of 3.

**Cause.** The node asked its archive only up to its disk's floor, which is 0 until the window is full. It could ask for no more, since the mesh took any block that it was given for a delivered one.

**Fix.** The node also asks for each height below its newest at which it has no block. `Mesh::handle_archived` treats such a block as one from a neighbour, so the node's own fetch delivers it.

**Test.** `a_node_with_a_new_disk_asks_its_archive_*` in `crates/rhizome/tests/processes/archive.rs`.

**Cost.** An archive is also asked about skipped heights within the window.
