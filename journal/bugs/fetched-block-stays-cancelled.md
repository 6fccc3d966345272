# A stored block that is cancelled and then fetched is never offered again

**Status:** fixed. **Found by:** a tester of the clients. A tester of the core showed that the first fix missed blocks in memory.

**How it showed.** Hosts cancelled a block that their nodes had stored, and then asked for it by hash. They got it, but a node that had missed it did not. Real processes.

**Cause.** A fetch undid the cancel only if the block had to come over the network.

**Fix.** So does a fetch of a delivered block, except at its producer, which reads its own without sending it.

**Test.** `a_stored_block_that_is_cancelled_and_then_fetched_*` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`.

**Cost.** None. A block that all its holders have cancelled and none has fetched still moves only by hash, as `cancel` says, and does not keep a node unready.
