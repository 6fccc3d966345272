# SL2. A far node with no shortage needs over 70 s for the newest 64 blocks

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A member that was 140 ms away lost its disk, and took 72 s, or 120 s with a full window. 0.5.0 took 55 s.

**Cause and fix.** Those of [DP4](dp4-far-node-does-not-catch-up.md).

**Test.** `a_far_node_at_the_most_loss_keeps_that_pace_too` in `crates/rhizome-lab/tests/simulator/supply.rs`. The tester's script now takes 48 s, and 45 s with a full window.

**Cost.** Live blocks took 0.92 to 0.97 s at the median, where the tester had measured 0.85 s.
