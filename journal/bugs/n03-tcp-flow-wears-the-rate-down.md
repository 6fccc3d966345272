# N3. One TCP flow beside the producer wears its rate down

**Status:** fixed. **Found by:** outside review.

**How it showed.** With one Cubic flow on a line of 500 Mbit/s, the rate fell by 5 to 10 % with almost every block. The p99 was up to 3,450 ms, on 5 of 8
simulated seeds. On real processes blocks went from 609 to 1,437 ms.

**Cause.** Each block adds to the queue that Cubic keeps, so the rate is cut slightly, and Cubic takes what was given up. Those samples also confirm the rate,
so no train tests it: `crates/rhizome-congestion/src/limit.rs`.

Once the rate was slow, trains lowered it further, and neighbours took the same queue for their paths' and cut those to 4 Mbit/s.

**Fix.** Where the idle links show a queue of over 8 ms, a sample without drops has not measured the bottleneck. It cuts a line no lower than 200 Mbit/s, and a path no lower than 25.
On eight fresh simulated seeds none was late, where six had been, and the worst p99 fell from 8,281 to 1,098 ms. That includes [the revision of cuts](n02-partial-bursts-cut-the-rate.md).
It was not run on real processes. Stopping only slight cuts of the uplink left one seed of four at 3,638 ms.

**Test.** `a_tcp_flow_on_the_producers_line_does_not_wear_its_rate_down` in `crates/rhizome-lab/tests/simulator/limits.rs`, and
`only_drops_cut_an_uplink_below_the_first_guess_where_others_keep_a_queue` in `crates/rhizome-congestion/src/limit.rs`.

**Cost.** Jitter looks like such a queue, so a slow line with jitter is found only by its drops. At 100 Mbit/s, with 40 ms of jitter and queues of 250 ms, the p99 rose from
1,218 to 1,412 ms on three seeds.
