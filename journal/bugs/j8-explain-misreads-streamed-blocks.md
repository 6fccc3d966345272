# J8. `explain` misreads streamed blocks

**Status:** fixed. **Found by:** the outside tester of streams.

**How it showed.** 8 MiB were streamed in 3 s. `explain` said that a block of 0.3 MiB was late, after 2.9 s of CPU. Once it named a slow disk, with a sync of -2,789 ms. Real processes.

**Cause.** The trace had `Stage::Live` only for the first segment, and `explain` took that for the block.

**Fix.** The last header is traced in the same way, so the format stays. `explain` takes the size from it, counts from the end of the building, and gives the building's time in a note.

**Test.** `a_streamed_block_has_its_whole_size_and_its_building_is_no_delay` in `crates/rhizome-lab/tests/simulator/explain.rs`.

**Cost.** Without the producer's trace, the time leaves out the last header's way. A note says so.
