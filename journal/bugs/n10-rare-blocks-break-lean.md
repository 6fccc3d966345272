# N10. `lean` breaks when blocks are rare

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: with a block of 1 MiB every 20 s, the median node received 1.41 to 1.45 times their size. At 12 s it was 1.39.

**Cause.** Reports and adverts go on between blocks, at about 9 kB/s.

**Fix.** None.

**Test.** `rare_blocks_are_lean` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** Below about 1 MiB in 12 s, that upkeep takes a node past 1.4 times the blocks. No fix is possible for every interval, since links that are kept
alive cost something. That test is expected to fail.
