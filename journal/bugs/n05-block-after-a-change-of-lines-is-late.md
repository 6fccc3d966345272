# N5 and P10. The first blocks after lines change are late

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** When lines fell from 2,000 to 200 Mbit/s between two blocks, the next took up to 1,814 ms on 7 of 8 simulated seeds, and 1,800 ms on real
processes. In the audit 6 of 496 deliveries were late by up to 0.64 s, all within 3 s after a slow line had healed. After all lines had 10 Mbit/s for 5 s,
`recovers` broke in 1 of 24 simulated runs.

**Cause.** The first cut comes after 416 ms, and is too shallow. Receivers take the senders' drops for their own, and time their requests by a pace that is ten
times too fast. After a slow time, paths stay marked as narrow. The audit's case was not traced.

**Fix.** An uplink that is offered over 400 Mbit/s and drops half of it is cut after two samples instead of five, even with no queue. Such samples cut no lower than
200 Mbit/s. Of 25 simulated seeds one was late, at 1,590 ms. Before, 5 of 18 were, by up to 1,714 ms. A cut after one sample was no better.

**Test.** `two_samples_of_a_flood_cut_a_fast_uplink_but_not_below_the_first_guess` in `crates/rhizome-congestion/src/limit.rs`.
`the_block_after_fast_lines_have_fallen_to_the_slowest_is_on_time` and `the_block_after_fast_lines_have_fallen_is_on_time_on_other_seeds_too` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** A burst of loss can cut a fast uplink for a moment. At 1,000 Mbit/s with bursts of 80 % the median delivery went from 535 to 606 ms, and the p99 from 939 to 971, on four seeds.

**Still open.** The block after a sudden fall can still take 1.6 s. A ceiling at the lower rate avoids the fall. The blocks after a heal were not traced, and `the_blocks_after_an_outage_are_on_time_without_any_grace` is expected to fail:
[the checker](k13-checker-passes-breaches.md) still gives 6 s of grace after a heal. Not judging the downlink while senders are congested gained only 30 ms.

Since the epochs, the fall to 200 Mbit/s is on time on seeds 22 to 120, at up to 1,489 ms in those that were read. Nothing was fixed, so that is chance. The second test has lost its expected failure, and plays them all.
At `54551e2d` seed 13 took 1,539 ms, because receivers cut their downlinks to 105 Mbit/s for what the senders' uplinks had dropped. Drops with no queue, under a load that does not fill the limit,
now leave a downlink its best throughput of the last 3 s, up to 200 Mbit/s. Seeds 1 to 17 take 1,035 to 1,426 ms, and the first test has lost its expected failure too.
That rule was not measured apart from the others of [shares](../shares.md), and the slack is only 74 ms. On six builds with it, seed 13 took 1,397 to 1,441 ms.

With the compact format seed 60 was late. [Relays now cut deeper](../seeds-of-the-compact-format.md) when a queue overflows.
