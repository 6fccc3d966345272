# M10. Forty-eight producers together push a block out of memory

**Status:** open. **Found by:** outside review.

**How it showed.** Each of 48 producers announces a live header with nothing behind it, while an honest block arrives. That block's attempt is
dropped.

**Cause.** Memory holds 48 blocks. When every producer has one, the unfinished block farthest from the position goes, and among equals the oldest.

**Fix.** None.

**Test.** `forty_eight_producers_duds_push_no_block_out_of_memory` in `crates/rhizome-lab/tests/fuzz/memory.rs`, which is expected to fail.

**Cost.** None.

**Still open.** The block is fetched again from 250 ms later, and may be late. Nothing is lost. It takes 48 producers' keys, and as many heights that
are no farther from the position than the honest block. So give nodes the position and a schedule of turns. Evicting the block of which least has
arrived was considered and not built: duds that were fed beforehand would then evict each honest block at its start, for one new header in place of
48.
