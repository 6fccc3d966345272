# B115. Some profiles miss their aims

**Status:** open. **Found by:** the project's own measurements.

**How it shows.** Simulated, 128 MiB at 10 Gbit/s take 1,268 ms at p99, where the aim is 1,000. [The measurements](../../docs/testing.md#fast-chains) have the smaller misses. On its own seed `big-block` takes 712 ms for 700.
Smaller and shorter runs of three profiles miss theirs too: 373 ms for 300 in `fast-leader` with 30 nodes and 24 blocks, 304 for 300 in `many-proposers` with 40 and 150, and 739 for 700 in `big-block` with 20 and 6.
No block is lost, and no promise breaks.

**Cause.** For large blocks it is [the CPU](../large-blocks.md). The short runs were not traced.

**Fix.** None.

**Test.** `the_largest_block_takes_a_second_at_10_gbit` in `crates/rhizome-lab/tests/simulator/profiles.rs` is expected to fail.
