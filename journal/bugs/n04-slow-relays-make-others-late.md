# N4. A majority of slow relays makes the nodes on good lines late

**Status:** open. **Found by:** outside review.

**How it showed.** With six of nine relays on downlinks of 30 Mbit/s, the three others took 4 s for a block: 8 of 8 simulated seeds, and 1 of 1 on real
processes.

**Cause.** The producer's window goes by the neighbour just after the best third, so two thirds of its neighbours set everyone's pace: `transfer/spread.rs`.

**Fix.** None.

**Test.** `a_majority_of_slow_relays_does_not_make_the_others_late` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** If two thirds of a producer's neighbours cannot carry the load, all nodes are late. Give the producer neighbours on good lines. Going by the
best neighbour kept `on-time` on 4 of 4 seeds, but lets one liar open the window. That test is expected to fail.
