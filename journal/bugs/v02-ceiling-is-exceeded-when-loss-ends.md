# V2. `downlink_mbit` is exceeded for a second when loss ends

**Status:** open. **Found by:** a tester of the promises.

**How it showed.** On real processes a node with `downlink_mbit = 80` caught up at 20 or 30 % loss. When the loss ended, 84 to 88 Mbit/s arrived for a second, in
3 of 3 runs.

**Cause.** By reading: a grant is raised by the random loss, whose estimate lags. See `grant` in `crates/rhizome-congestion/src/downlink.rs`.

**Fix.** None.

**Test.** `a_downlinks_ceiling_holds_when_the_loss_ends` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** A node that fills its ceiling can exceed it by a tenth for about a second. Set it that much below a hard limit. Raising grants by no more than the loss of the last
100 ms still exceeded the test's meter on 2 of 17 simulated seeds, as before, and on 5 of 30 with 3 % of headroom too. Grants that fill the ceiling at 30 % loss are 43 % too high from when the loss ends until
new ones have reached the senders. At 80 Mbit/s and a round trip of 150 ms that is 640 kB, and the meter allows 500. Grants that ignore
the loss would leave a third of the ceiling unused at 30 % loss, which a slow node needs for `stable`. That test is expected to fail.
