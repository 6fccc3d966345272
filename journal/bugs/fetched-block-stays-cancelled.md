# A stored block that is cancelled and then fetched is never offered again

**Status:** fixed. **Found by:** a tester of the clients. A tester of the core showed that the first fix missed blocks in memory.

**How it showed.** Hosts cancelled a block that their nodes had stored, and then asked for it by hash. They got it, but a node that had missed it did not. Real processes.

**Cause.** A fetch undid the cancel only if the block had to come over the network.

**Fix.** So does a fetch of a delivered block, except at its producer, which reads its own without sending it. That writes nothing, so it does not count as a sign of a sound disk. At first it did, and a tester saw a node with a full disk say ready.

**Test.** `a_stored_block_that_is_cancelled_and_then_fetched_*` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`, and `a_cancelled_block_that_is_asked_for_again_*` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** None.

**A second bug.** A cancel took a stored block out of its holder's answers to polls. So a node that had missed a confirmed block was ready without it if all holders had cancelled it.
Now a cancel unlists nothing, and that node [asks for the name](../inquiries.md) and fetches the block by hash. `a_node_is_not_ready_before_it_has_the_confirmed_blocks_that_all_holders_have_cancelled` in `crates/rhizome-lab/tests/control_plane/inquiries.rs` shows it.
The cost is that a returning node also fetches dead proposals which members had stored. A follower whose only pin cancelled a confirmed block before storing it still lacks it, and says so.
