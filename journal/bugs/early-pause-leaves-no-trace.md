# A pause just after a node's start is not in its trace, so a test of `explain` fails now and then

**Status:** fixed. **Found by:** a developer.

**How it showed.** `a_late_block_leaves_a_trace_that_explains_it_after_a_restart` failed in 1 of about 65 runs under load: `status` never said "paused or frozen".
The node had started a second after the others, so it was ready at once, and the test paused it when it was 250 ms old.

**Cause.** The sampler ignored late timers until its first sample, which an idle node takes after 960 ms. That was meant for a first timer at the beginning of time, and the mesh has none any more.

**Fix.** Every late timer counts. The test is unchanged.

**Test.** `a_pause_before_the_first_sample_is_a_stall_and_the_time_before_the_start_is_none` in `crates/rhizome-multicast/src/sampler.rs`. On real processes, a node was paused for 2 s as soon as it had its neighbours.
`status` named the pause in 0 of 10 runs before, and in 10 of 10 after.

**Cost.** None. No decision depends on the samples.
