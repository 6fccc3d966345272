# N10. `lean` breaks when blocks are rare

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: with a block of 1 MiB every 20 s, the median node received 1.41 to 1.45 times their size. At 12 s it was 1.39.

**Cause.** Reports and adverts go on between blocks, at about 9 kB/s.

**Fix.** None.

**Test.** `rare_blocks_are_lean` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** Below about 1 MiB in 10 s, that upkeep takes a node past 1.4 times the blocks. On three fresh seeds it was 1.40 at 10 s, 1.49 at 20 s and 1.83 at 60 s. That test is expected to fail.

No fix is possible for every interval. The envelope bounds the interval only from below, and `lean` counts all bytes that arrive, so it holds only if an idle mesh falls wholly silent.
But a node cannot tell silence from neighbours that have all crashed or are hostile. `on-time` owes it the next block all the same, and `catch-up` owes it a missed one within 60 s, unprompted. So it has to keep asking.

Rarer reports would only move the bound: half the upkeep would reach about 20 s. They also detect dead links and measure the idle loss, on which `on-time` rests, so that was not built.
