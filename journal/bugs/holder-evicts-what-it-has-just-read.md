# On a fast chain a holder evicts the block that it has just read for an asker

**Status:** fixed. **Found by:** a test whose random draws had shifted.

**How it showed.** Simulated, at 50 blocks a second. One fetch by hash in 400 took 4 s, or failed after 5 s, although four neighbours held the block. That was on 3 of 8 seeds, and on 5 of 8 with the epochs' frames.

**Cause.** A fast chain keeps memory full, so each new block evicts another. Two rules chose the one that had just been read, mostly within 10 ms. [The earlier fix](c15-sync-by-hash-never-catches-up.md) had mended a third.
- All blocks that are there by hash count as one producer's. With a dozen of them, as when a node that returns makes inquiries, they were the largest share. They then made room for each other, while blocks that nobody had asked for in a second stayed.
- A block that was read for a query had no peer until the asker answered the offer, and a block with no peer goes first.

Each holder then pulled the block from the others, which had evicted it too. Those pulls kept the share large.

**Fix.** While at most 24 blocks are in memory because somebody asked, a stored block that has not been requested for 300 ms goes in their place. A block that is read for a query has the asker as its peer from the start.
The two were not measured apart.

**Test.** `old_blocks_come_by_hash_from_the_holders_of_a_fast_chain` in `crates/rhizome-lab/tests/control_plane/by_hash.rs` now holds on seeds 1 to 16.
`idle_blocks_make_room_for_those_that_are_asked_for_up_to_half_of_memory` in `crates/rhizome-mesh/src/table/tests.rs` has the limits.

**Cost.** When memory is full, askers can make idle blocks leave it sooner. A peer that requests one of those has it read from the disk, and one that leaves before its deadline scores no peer.
