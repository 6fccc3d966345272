# LE4. Beside transports, a witness that is down for 4 s gets final gaps

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Four witnesses ran beside seven transports. One missed 300 blocks, and reported over 100 as gaps while the other three held all.

**Cause.** A missed block was young only until most neighbours had pruned it, and a transport keeps 32 blocks.

**Fix.** A missed height is given up early only if no neighbour offers a block there, and only 5 s after the node has learnt of it. See [the decision](../how-long-blocks-stay.md).

**Test.** `a_missed_block_comes_although_most_neighbours_keep_no_young_ones` in `crates/rhizome-lab/tests/control_plane/keeping.rs`.

**Cost.** A node that was away for too long reports its gap 5 s later.
