# N7. With one neighbour the producer sends all its reserve parity

**Status:** fixed. **Found by:** outside review.

**How it showed.** Two nodes at 20 % loss received 1.70 times the block on 8 of 8 simulated seeds, and 1.67 on real processes.

**Cause.** A first hop is failing if no other neighbour has its generations. With one neighbour there is never another.

**Fix.** A sole neighbour is not stuck. It still fails if it is out.

**Test.** `a_producer_with_one_neighbour_is_lean` in `crates/rhizome-lab/tests/simulator/reserve.rs`.
On real processes, with all cores full and the shaper up to 36 ms late, four runs gave 1.375, 1.392, 1.414 and 1.468. The same cure
gave 1.33 in one run on quiet cores.

**Cost.** None.
