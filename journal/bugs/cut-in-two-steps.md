# Loss and cuts wear out a node's lookouts

**Status:** fixed. **Found by:** reading, then simulated with 200 members.

**How it showed.** At 30 % loss, 124 nodes read all the witnesses within 6 s, which their lots should spare them.
And after 30 of the 64 seats had been cut off for 20 s, a cut around 43 left five nodes ready without a confirmed block. That held too if the first cut had healed 40 s before.

**Cause.** A node needed the votes of all seven [lookouts](../lookouts.md), but stopped asking once four agreed. It then replaced the silent ones, so the seats moved to the witnesses that stayed in reach, and never moved back.

**Fix.** A node asks until nine of ten lookouts have voted, and replaces none.

**Test.** `loss_does_not_make_nodes_*`, `an_outage_that_is_over_*` and `a_cut_that_grows_in_two_steps_*` in `crates/rhizome-lab/tests/control_plane/worst_cases/drawn_seats.rs`.

**Cost.** By calculation, while a tenth of the seats are down, a quarter of the nodes read all the witnesses in every round.
