# N2 and K6. Bursts that lose most packets, but not all, cut the rate and make blocks late

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Bursts of 150 ms that lose 80 %, at a mean of 30 % on lines of 200 Mbit/s, are inside the envelope. The p99 was 1,591 to 2,420 ms on 8 of 8
simulated seeds, and 1,696 and 1,828 ms on real processes. In draw 401436 one burst cut the producer from 212 to 79 Mbit/s.

**Cause.** A burst meets the short queue of the limit's own probing, and drops with a queue count as certain congestion. A report's losses are spread over all
the intervals that it covers, so a burst seems longer than it was. Later samples that show the old rate to be sound are ignored, and the loss estimate covers
the burst when it is over. See `crates/rhizome-congestion/src/limit.rs` and `crates/rhizome-congestion/src/uplink.rs`.

**Fix.** Samples that were in flight at a cut raise the uplink's rate to what they carried, if that is clearly more. Only the evidence that liars cannot improve
counts, and the rate returns no higher than it was. On ten fresh simulated seeds the mean p99 fell from 1,810 to 1,461 ms, and 5 were late where 9 had been.

Two more rules gained nothing: that a queue is not full if it has just stood without drops (1,551 ms against 1,472, on five seeds), and that a clean sample at the
cut rate ends a streak (1,453 against 1,461).

**Test.** `packets_in_flight_take_back_a_cut_for_a_burst_of_loss_that_met_a_queue` in `crates/rhizome-congestion/src/limit.rs`.
`partial_bursts_of_150_ms_make_no_block_late` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None was measured.

**Still open.** Blocks take up to 1.6 s on such lines, because [redundancy covers bursts that are over](n06-partial-bursts-break-lean.md) and nodes receive 1.9 times
the block. The second test is expected to fail.
