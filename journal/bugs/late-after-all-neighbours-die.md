# A block is late at a node whose neighbours all die while it arrives

**Status:** open. **Found by:** a developer, when a fault mix came to fail on its own seed.

**How it showed.** Simulated, in mix 1016817 of the second edition. Sixteen of 22 nodes are killed within a quarter of a second, and one of the rest has a block after 1,569 ms.

**Cause.** Its first new link comes 0.9 s after the header. That is with a hostile node, which it asks in vain before it turns to the next.

**Fix.** None was tried.

**Test.** `a_node_whose_neighbours_all_die_in_the_middle_of_a_block_gets_it_on_time` in `crates/rhizome-lab/tests/simulator/fault_mixes.rs` plays that mix unchanged, and is expected to fail.

**Cost.** None.

**Still open.** All of it. The block is not lost.
