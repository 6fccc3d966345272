# Hedges flood the downlink of a node that has just regained its links

**Status:** fixed. **Found by:** fault mix 810738, after a change had reshuffled it.

**How it showed.** Simulated, a node resumed from a pause just before a block of 1 MB, on links with outages of 150 ms. Its downlink of 200 Mbit/s dropped 11.1 %, which breaks `polite`.

**Cause.** Its links came up one by one, and outages swallowed the first answers. So most requests timed out and stayed open as hedges: up to 29, for a block of 25 generations.
Then four senders answered together. Their grants came to over twice the line's rate: 1.5 times on purpose, and more for random loss and for each link's equal share. Between outages nothing is lost at random.

**Fix.** While all of a node's links are under 1.5 s old and a block has over 16 hedges, the grants shrink until they add up to 1.25 times the downlink's rate.

A sum of 1.5 times left 6.5 %. We did not apply the rule to nodes with older links. There it would act in healthy runs and under attack too, where a sole working sender needs its whole grant, and we have not measured that.

**Test.** `seeds_that_once_failed_break_no_promise` in `crates/rhizome-lab/tests/simulator/fault_mixes.rs`. The downlink now drops 4.3 %.
The flood is rare: with the same faults, one of 40 other seeds dropped anything before the fix, 5 %.

**Cost.** For that moment a sender that answers alone is slower. The mix's delivery times did not move.
