# F2. A false 404 by hash after the holder has lost its packets for 0.7 s

**Status:** fixed. **Found by:** a tester of fetching.

**How it showed.** A node asked for 16 blocks at once, whose only holder, two hops away, dropped all packets for the first 0.7 s. Six got 404, in 4 of 4 batches on real processes. The fix of [P8](p08-by-hash-denies-a-block.md) caused it.

**Cause.** A flood lasts 300 ms. The asker kept half of its budget for new queries, so it flooded only once, and took the silence for an answer.

**Fix.** A query's second flood may use nearly all of the budget, and a node denies a block only after that second flood.

**Test.** `a_short_outage_of_the_holder_does_not_hide_its_blocks` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. The test that had one flood suffice for a denial now needs two. On real processes all 159 requests in three runs got 200, the last of 16 at once after up to 4.6 s, as it did within 4.3 s at `767bc62`. That is [the ration of floods](o08-follower-denies-a-block.md).

**Cost.** Of many requests at once for hashes that nobody has, more get 503 for 404: simulated, none of 8 and all of 100.
