# A stored block that is cancelled and then fetched is never offered again

**Status:** fixed. **Found by:** a tester of the clients. A tester of the core showed that the first fix missed blocks in memory.

**How it showed.** Hosts cancelled a block that their nodes had stored, and then asked for it by hash. They got it, but a node that had missed it did not. Real processes.

**Cause.** A fetch undid the cancel only if the block had to come over the network.

**Fix.** So does a fetch of a delivered block, except at its producer, which reads its own without sending it. That writes nothing, so it does not count as a sign of a sound disk. At first it did, and a tester saw a node with a full disk say ready.

**Test.** `a_stored_block_that_is_cancelled_and_then_fetched_*` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`, and `a_cancelled_block_that_is_asked_for_again_*` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** None. A block that all its holders have cancelled and none has fetched still moves only by hash, as `cancel` says, and keeps no member unready. A follower whose only pin has cancelled a confirmed block lacks it, and says so.
