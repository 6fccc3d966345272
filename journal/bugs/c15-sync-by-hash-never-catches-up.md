# C15. Sync by hash never catches up on a fast chain

**Status:** fixed. **Found by:** outside review.

**How it showed.** At 50 blocks a second a node fetched 17 to 19 old blocks in 30 s. The test of the simplex chain that syncs from genesis could fail.

**Cause.** A holder evicted first the block that it was serving, as the farthest from the position. The asker then sent no query for seconds, and only a query makes the holder read again.

**Fix.** Blocks that were read for a peer are evicted by their last use. Queries resume after 200 ms without progress.

**Test.** `old_blocks_come_by_hash_from_the_holders_of_a_fast_chain` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`: all 400 come in those 30 s, simulated.

**Cost.** More queries while a sought block stands still. Not measured.
