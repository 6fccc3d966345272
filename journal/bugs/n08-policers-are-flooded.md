# N8, K10 and P11. Policers and narrow shared lines drop far more than a tenth

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: 29 of 40 fault mixes of the third edition broke `polite`, by up to 59.5 %, and the published tally had left that edition out.
Policers of 200 Mbit/s with a bucket of 1 MB dropped 27 %, and an uplink that fell to 4 Mbit/s dropped 24 %. On real processes such policers dropped 25 %. In
the audit 7 of 12 uplinks dropped over a tenth, up to 19 %, and a downlink of 20 Mbit/s dropped 28 %.
Seed 8 of `bursty-loss` in the regression suite has come to break `polite` too. That was not traced, and the stored baseline lists it.

**Cause.** Trains pass a large bucket, so limits start far too high. A cut then goes to a share of the limit and not to what got through, and an undo returns to
a rate that had lost far more than is excused: `congestion/limit.rs`. [The measurements](../measured-limits.md) have more. The audit's cases were not traced.

**Fix.** None.

**Test.** `a_policer_with_a_large_bucket_is_not_flooded` and `mixes_with_policers_and_shared_lines_are_polite` in
`crates/rhizome-lab/tests/simulator/limits.rs`. `a_producer_whose_line_nearly_fails_does_not_flood_it` in `crates/rhizome-lab/tests/simulator/congestion.rs`.

**Cost.** None.

**Still open.** A policer or a narrow line drops a quarter or more of what nodes send, which hurts other traffic on it. Set `uplink_mbit` and `downlink_mbit` to
the true rates. A trial took the drops from 29 to 13 %, which still breaks the promise, and made a block late elsewhere. Those tests are expected to fail.
