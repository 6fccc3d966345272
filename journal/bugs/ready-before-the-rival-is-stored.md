# A node is ready before it has stored a rival

**Status:** fixed. **Found by:** review. Simulated, and with real nodes on a failing disk.

**How it showed.** A node whose only block at a confirmed height came by hash said "ready" one sync too early. If that write failed, it stayed ready and never had the block.

**Cause.** The height counted as had once `Event::Rival` was queued, and hosts did not answer that event. Handing the rival over also cancels the listed block, so holding back `has_rival` alone would have cured nothing.

**Fix.** Hosts call `Mesh::handle_rival_stored`. Until then the polls await the height. After a failure the node seeks the block again, after 250 ms and then up to every 8 s. Keeping the bytes would be simpler, but a dead disk would fill the memory.

The table now hands over both kinds of block, and refuses a second one at a height unless the host has asked for it or published it.
The first version excused every block with the node's own signature. The audit of real processes then found 8 second deliveries in 13,480: a producer that had lost its disk fetched its old block after a rival.

**Test.** `nor_is_one_that_the_node_itself_signed_*` in `crates/rhizome-lab/tests/control_plane/rivals.rs`, `a_node_is_not_ready_while_its_disk_is_still_writing_the_rival` and the two after it in `crates/rhizome-lab/tests/control_plane/inquiries.rs`, and `a_node_is_not_ready_before_it_has_stored_*` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** If the write fails and every holder then loses the rival, the node is not ready until that height is old, or its host asks for the other block.
