# Y3. Four neighbours take all of a node's places for relays by hash

**Status:** fixed. **Found by:** a tester of the link and the rations.

**How it showed.** Four members each kept two relays open at one node, for blocks that never came. That node's follower then got 404 for 11 of 12 blocks that the next hop held.

**Cause.** The eight places went to whoever came first, and a relay on which nothing arrives keeps its place for 6.6 s.

**Fix.** As with reads from the disk: a neighbour that has no relay running may always start one.

**Test.** `neighbours_that_take_all_places_for_relays_leave_each_other_one_a_block` in `crates/rhizome-mesh/src/search/tests.rs`. Real processes: the same attack, 3 runs of 3, with 200 for all 18 requests within 1.1 s. Without the fix, 6 of 6 got 404.

**Cost.** A node relays up to 16 blocks at once, where it was 8. Their memory has the same bound as before. During the attack an honest neighbour gets one block at a time.
