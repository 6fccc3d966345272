# N2 and K6. Bursts that lose most packets, but not all, cut the rate and make blocks late

**Status:** open. **Found by:** outside review.

**How it showed.** Bursts of 150 ms that lose 80 %, at a mean of 30 % on lines of 200 Mbit/s, are inside the envelope. The p99 was 1,591 to 2,420 ms on 8 of 8
simulated seeds, and 1,696 and 1,828 ms on real processes. In draw 401436 one burst cut the producer from 212 to 79 Mbit/s.

**Cause.** A burst meets the short queue of the limit's own probing, and drops with a queue count as certain congestion. A report's losses are spread over all
the intervals that it covers, so a burst seems longer than it was. Later samples that show the old rate to be sound are ignored, and the loss estimate covers
the burst when it is over. See `congestion/limit.rs` and `congestion/uplink.rs`.

**Fix.** None.

**Test.** `partial_bursts_of_150_ms_make_no_block_late` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** Blocks take up to 2.4 s on such lines. None is lost. A trial with three new rules left 1 of 8 seeds late and broke `polite` on another. It was
not taken, since each change to the limits needs wide measurements. That test is expected to fail.
