# MA5. On a fast chain, an absence passes for a leap

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A witness with a window of 32 was down for 140 blocks. It then pruned nothing and reported no gap, and the missed heights gave 503.

**Cause.** A hole was doubted only if the block above it had not come as a live one. On a fast chain the oldest block on offer is still live.

**Fix.** A hole is doubted unless the node was in touch when that block was published. The first version noticed a pause or a cut only after the first headers had come (MF2).

**Test.** `nor_is_one_after_which_the_oldest_block_*` and `nor_is_such_a_pause` in `crates/rhizome-lab/tests/control_plane/leaps.rs`.

**Cost.** None. An absence of under 5 s without a restart is not noticed, and so not covered.
