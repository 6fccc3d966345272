# N8, K10 and P11. Policers and narrow shared lines drop far more than a tenth

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Simulated: 29 of 40 fault mixes of the third edition broke `polite`, by up to 59.5 %, and the published tally had left that edition out.
Policers of 200 Mbit/s with a bucket of 1 MB dropped 27 %, and an uplink that fell to 4 Mbit/s dropped 24 %. On real processes such policers dropped 25 %. In
the audit 7 of 12 uplinks dropped over a tenth, up to 19 %, and a downlink of 20 Mbit/s dropped 28 %.

**Cause.** Trains pass a large bucket, so limits start far too high. A cut then goes to a share of the limit and not to what got through, and an undo returns to
a rate that had lost far more than is excused: `crates/rhizome-congestion/src/limit.rs`. [The measurements](../measured-limits.md) have more. The audit's cases were not traced.

**Fix.** One cause on narrow downlinks is cured. Senders used 70 to 80 % of a limit of 9 Mbit/s, which does not fill it, so it lapsed to 200 in the middle of a block. A short queue now
confirms a downlink's limit from half its load. That took the drops from 15 to 1 % on the one seed of 15 that showed it.

**Test.** `a_downlink_that_queues_below_its_limit_does_not_lapse` in `crates/rhizome-congestion/src/limit.rs`. These are expected to fail: `a_policer_with_a_large_bucket_is_not_flooded` and
`mixes_with_policers_and_shared_lines_are_polite` in `crates/rhizome-lab/tests/simulator/limits.rs`, and `a_producer_whose_line_nearly_fails_does_not_flood_it` in
`crates/rhizome-lab/tests/simulator/congestion.rs`.

**Cost.** None was measured.

**Still open.** A policer or a narrow line drops a quarter or more of what nodes send, which hurts other traffic on it. Set `uplink_mbit` and `downlink_mbit` to
the true rates. A trial took the drops from 29 to 13 %, which still breaks the promise, and made a block late elsewhere.

A second trial took the worst policer with a large bucket from 22 to 41 % down to 5 to 11 %, on five simulated seeds. It needed all of four rules: a light load with drops cuts to what
got through; one or two samples cut a limit over 400 Mbit/s; no undo above 200; and steps of at most 6 % behind a policer. But a burst of loss looks the same. At 1,000 Mbit/s with
partial bursts the median delivery went from 562 to between 795 and 918 ms, and the worst p99 from 1,206 to 1,465. `on-time` ranks higher, so it was not taken.

Since [shares](../shares.md), a light load with drops cuts to the best throughput of the last 3 s, and an undo needs a cut that reached it. The worst policer with a large bucket drops 14 to 15 %,
on two simulated seeds. That still breaks `polite`: the bucket passes each step upwards for a while.

[A policer on one flow](../filters-reordering-and-full-uplinks.md#policers-on-single-flows) of a clean network is found, and drops under a tenth.
