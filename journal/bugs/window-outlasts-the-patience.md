# Neighbours prune the tail of a node that is still fetching its window

**Status:** fixed. **Found by:** a tester of this round's fixes, on real processes.

**How it showed.** A node with 4 Mbit/s returned after 110 s, and had missed 220 blocks of 500 kB. It gained blocks all the time, and yet 53 or 54 got 410 everywhere (2 of 2 runs). With the fix it had them all after 300 s (one run).

**Cause.** Two fixes met. [The window now goes before the tail](cr5-returning-witness-fetches-the-tail-first.md), and holders [wait a minute](../how-long-blocks-stay.md) for a neighbour to gain the oldest block that it lacks. On a slow line the window takes longer.

**Fix.** The wait begins anew if the neighbour has meanwhile gained any block that existed when it began. Blocks that were live then do not count.

**Test.** `neighbours_keep_the_tail_for_a_slow_node_that_is_still_fetching_its_window` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** A liar can hold one block for ever, where it had to give one up each minute. The tail's limits bound that as before.
