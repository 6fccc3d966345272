# V2. `downlink_mbit` is exceeded for a second when loss ends

**Status:** open. **Found by:** a tester of the promises.

**How it showed.** On real processes a node with `downlink_mbit = 80` caught up at 20 or 30 % loss. When the loss ended, 84 to 88 Mbit/s arrived for a second, in
3 of 3 runs.

**Cause.** By reading: a grant is raised by the random loss, whose estimate lags. See `grant` in `congestion/downlink.rs`.

**Fix.** None.

**Test.** `a_downlinks_ceiling_holds_when_the_loss_ends` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** A node that fills its ceiling can exceed it by a tenth for about a second. Set it that much below a hard limit. No fix was tried: grants that ignore
the loss would leave a third of the ceiling unused at 30 % loss. That test is expected to fail.
