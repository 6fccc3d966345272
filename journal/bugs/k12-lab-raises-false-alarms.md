# K12 and N11. The lab reported breaches that were its own

**Status:** fixed. **Found by:** outside review.

**How it showed.** Draws 402529 and 403000 broke `recovers`. Runs with a large policer lost blocks long after a dip. Mix 9300039 of the third edition broke
`cut-off`, although the node had reacted in 71 ms. `--fault-mix FIRST..LAST --hollow` counted a mix that needs payloads as broken.

**Cause.** A step that began in a starvation was charged wholly at that share of a core, so 3 s of starvation froze a producer for 17 s. A policer kept its debt
as a time, which a change of rate did not rescale. The checker allowed a polluter's pieces the round trip of the moment of the cut-off, 103 ms, while a queue on
the way took it to 285 ms.

**Fix.** A step is charged by the cores that it has over time, and a debt is rescaled. The checker allows the longest round trip that the polluter began
while the node could still send. A mix that needs payloads gets them.

**Test.** `a_starvation_ends_when_the_scenario_says` in `simulator/disturbances.rs`, `a_policer_that_was_emptied_in_a_dip_fills_at_the_rate_that_follows` in
`link_model.rs` and `pieces_that_wait_in_a_growing_queue_were_not_sent_too_late` in `checker/hostility.rs`, all under `crates/rhizome-lab/tests`. Draw 402529
holds now, and so does `cut-off` in the old records of mix 9300039. The mixes that need payloads have no test.

**Cost.** None.
