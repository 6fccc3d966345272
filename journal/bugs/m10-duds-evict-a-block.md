# M10. Forty-eight producers together push a block out of memory

**Status:** fixed. **Found by:** outside review.

**How it showed.** Each of 48 producers announces a live header with nothing behind it, while an honest block arrives. That block's attempt is
dropped.

**Cause.** Memory held 48 blocks. When every producer had one, the unfinished block farthest from the position went, and among equals the oldest.

**Fix.** A new block and a dud look alike, so no order of eviction is safe. Instead a producer's only block now counts as a small one, of which 192 fit. That is a whole window and a horizon
at their defaults. Producers with several blocks make room first, as before, and the 160 MiB are unchanged.

**Test.** `forty_eight_producers_duds_push_no_block_out_of_memory` and `a_window_full_of_different_producers_duds_pushes_no_block_out_of_memory` in `crates/rhizome-lab/tests/fuzz/memory.rs`, and
`as_many_blocks_fit_as_small_ones_if_each_is_its_producers_only_one` in `crates/rhizome-mesh/src/table/tests.rs`. It has no real-process case.

**Cost.** Many producers together can keep up to 192 transfers open, and not 48, each with its tables and five frames of feedback a second. One producer still can keep only 48.
The attack now takes 188 producers' keys, and as many heights that are no farther from the position than the honest block. With the position and the default horizon there are not so many.
