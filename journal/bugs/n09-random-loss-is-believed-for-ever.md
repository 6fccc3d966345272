# N9. A node that is never idle believes in random loss for ever

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated, 4 of 4 seeds: 13 s after 25 % of loss had ended, the producer sent 328 Mbit/s into a policer of 200, which dropped 24 %.

**Cause.** Random loss is measured only in pauses of 120 ms. Its only bound is the overall loss, which the policer's drops keep up: `crates/rhizome-congestion/src/baseline.rs`.

**Fix.** None.

**Test.** `random_loss_that_has_ended_does_not_excuse_a_policers_drops` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** Under a load with no pauses, a policer goes on dropping as much as the links once lost. Set `uplink_mbit`. Halving the estimate for every 3 s
without a pause gave 16 %, which still breaks `polite`. Lowering it to what any clearly better sample shows, after 3 s without a pause, took the worst policer from 21 to 24 % down to
11 to 20 %, on three seeds and on top of [the second trial for policers](n08-policers-are-flooded.md). A producer whose blocks leave in 70 ms has almost no such sample, and its bucket flatters the
first half of each block. That was not taken either. That test is expected to fail.
