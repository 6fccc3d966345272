# CR3. A restart deletes the young blocks that the neighbours have pruned

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** One node had `retain_seconds = 3600`, and so the only copies of older blocks. Within 10 s of a clean restart it had deleted 272 of 400, which were under 30 s old.

**Cause.** A start knew no block's age, so a block that it found was young only until most neighbours had pruned it.

**Fix.** A start takes each block's age from its file. A stored block is young by the node's own clocks, and neighbours can only make it stay longer. See [the decision](../how-long-blocks-stay.md).

**Test.** `a_restart_prunes_no_young_block_although_the_neighbours_have` in `crates/rhizome-lab/tests/control_plane/keeping.rs`, and `a_start_finds_how_long_ago_each_block_was_stored` in the store.

**Cost.** One more `stat` for each block at a start.
