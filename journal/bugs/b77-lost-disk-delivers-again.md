# B77. A node with an empty or old disk delivers blocks again

**Status:** [an assumption](../../docs/guarantees.md#limits-of-the-design). **Found by:** the project.

**How it shows.** A node delivers a block, loses its disk, catches up, and delivers the block a second time.

**Cause.** Only its log knew of the first delivery.

**Why no fix is possible.** Take two runs, in which the disk is lost just before and just after the client reads a delivery. The node and all its peers are alike in both, even if peers were told of each delivery.
`catch-up` demands the block in the first run, so it comes in the second too. Only the client can tell them apart. It learns of the loss, since its cursor gets 410 `cursor_unknown`, and drops the heights that it has.

**Test.** The tests of empty and old disks in `crates/rhizome/tests/processes/faults.rs` check that 410. `a_node_with_an_empty_disk_delivers_no_block_a_second_time` beside them is expected to fail.

**Second reading** (model-labelled, by reading). The argument holds. Only the client knows whether it has read a delivery, so the node must choose between a repeat and an omission.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. Cursors that name heights would let the client say what it has, but that is the client's own record again.
