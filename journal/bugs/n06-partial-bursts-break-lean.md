# N6. `lean` breaks when the loss comes in partial bursts

**Status:** open. **Found by:** outside review.

**How it showed.** With 20 % of loss in bursts that lose 60 %, the median node received 1.85 times the block on 8 of 8 simulated seeds, and 1.81 on real
processes. Steady loss gives 1.27.

**Cause.** The estimate restarts at the burst's loss, and reaches the sender a round trip later. Its redundancy then arrives whole on a clean link.

**Fix.** None.

**Test.** `loss_that_comes_in_partial_bursts_is_lean` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** On such links nodes receive nearly twice the block. Allow for that in their lines. Covering only the mean loss gave 1.60. Not tried: cover only
the loss between bursts. That test is expected to fail.
