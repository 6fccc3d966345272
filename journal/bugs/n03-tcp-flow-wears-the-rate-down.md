# N3. One TCP flow beside the producer wears its rate down

**Status:** open. **Found by:** outside review.

**How it showed.** With one Cubic flow on a line of 500 Mbit/s, the rate fell by 5 to 10 % with almost every block. The p99 was up to 3,450 ms, on 5 of 8
simulated seeds. On real processes blocks went from 609 to 1,437 ms.

**Cause.** Each block adds to the queue that Cubic keeps, so the rate is cut slightly, and Cubic takes what was given up. Those samples also confirm the rate,
so no train tests it: `congestion/limit.rs`.

**Fix.** None.

**Test.** `a_tcp_flow_on_the_producers_line_does_not_wear_its_rate_down` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** Blocks get slower over a minute while a bulk TCP transfer shares the producer's uplink. Keep such transfers off it, or give them a lower
priority. A trial that stops slight cuts at the first guess kept the promise on 8 of 8 seeds. It was not taken, since each change to the limits needs wide
measurements. That test is expected to fail.
