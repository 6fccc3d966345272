# N4. A majority of slow relays makes the nodes on good lines late

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** With six of nine relays on downlinks of 30 Mbit/s, the three others took 4 s for a block: 8 of 8 simulated seeds, and 1 of 1 on real
processes.

**Cause.** The producer's window goes by the neighbour just after the best third, so two thirds of its neighbours set everyone's pace: `transfer/spread.rs`.

**Fix.** A block that two neighbours had by its deadline leaves the window when it is 1.8 s old (P2). Going by the best neighbour would let one liar open the window at any pace.

**Test.** `a_majority_of_slow_relays_does_not_make_the_others_late` in `crates/rhizome-lab/tests/simulator/limits.rs`, and `a_block_leaves_the_window_after_its_turn_*` in `crates/rhizome-multicast/src/transfer/spread.rs`.
Simulated, `on-time` holds on 20 seeds of 20. Real processes were not tried.

**Cost.** `on-time` ranks above `stable` and `polite`, and they pay. Two neighbours that lie can have a slower mesh sent a block every 1.8 s, which took five before. No test plays that. And slow relays no longer slow the
chain, so they fall behind it: their slowest delivery takes 15 to 23 s, where it took 8 to 9. `polite` breaks on 8 of 12 fresh seeds, and did on none.

**Still open.** With only one neighbour on a good line, all nodes are still late. `on-time` breaks on about one seed in fifty: on seed 16 of 46 with the epochs, at 3,025 ms, and once the draws had shifted on seed 26 of 48, at 1,603. We did not trace it.
0.3.0 held on all 46, so it is either a rare draw or a new fault. An expected failure plays further seeds until one breaks. `lean` breaks at the good nodes on 10 of the 12 fresh seeds, and did on 7. On the first seed they receive 1.67 times the block, and did 1.48. `stable` breaks as before, since nobody is told to wait.
Give the producer neighbours on good lines.

Since [shares](../shares.md), a relay with under 67 Mbit/s of downlink offers a quarter of its rate, and is dealt fewer stripes. Simulated, `lean` then holds on 8 seeds of 10, at 1.32 to 1.39.
On one of the others, at 1.63, the producer penalises its good neighbours for taking too much, and releases all parity.
When no first hop that has the block [counts as silent](cp2-catch-up-starves-live-blocks.md), `lean` holds on 29 of seeds 1 to 32, and breaks at 1.44 to 1.60 on 20, 23 and 31.
`good_nodes_among_a_majority_of_slow_relays_are_lean` passes, and `they_are_lean_among_slow_relays_on_further_seeds_too` is expected to fail.

**Seed 16 was late again at `3c136249`,** with a p99 of 2,959 ms. The good nodes had block 2 after 1,183 to 1,213 ms, since the producer had just cut its rate from 200 to 84 Mbit/s.
The producer held the *arrival* of their feedback against its deadline of 1,250 ms, and two of the three were far from it. So the block stayed in the window for 3.7 s.
Each later turn made up only 0.2 s of that wait, and the host's pause after a refused call lost it again.
The producer now subtracts half a round trip, up to 250 ms. Simulated, the seed's p99 is 1,294 ms. A block that really takes over 1,250 ms at all good nodes but one still makes those after it late.

**Seed 51, before 0.5.0.** Of seeds 18 to 70, that one breaks `on-time`, at 3,053 ms, and ten break `lean` (simulated). The producer takes the queues of its six slow neighbours for its own. While it offered only 19 to 44 Mbit/s it cut its uplink from 260 to 148, and then to 54.
So the good nodes had block 3 after 1,398 to 1,432 ms: on time, but after the 1,250 that let a block leave the window. Block 4 then waited 2.3 s for its turn, and later ones inherited the wait.

| Tried, simulated | Result |
|---|---|
| A neighbour is on time until 1,500 ms, in `Spread::record` | Seed 51 holds, at 1,432 ms. Seeds 20, 26 and 50 keep their p99. |
| No neighbour is served last for taking too much | `lean` on seed 53 falls from 1.56 to 1.36. Seeds 20 and 50 stay at 1.61 and 1.63, so they have another cause. |

Neither is in 0.5.0. The first leaves the false cuts, and opens the window of overloaded meshes too, where `stable` was not measured. The second gives up a guard against greedy peers.
0.6.0 has the first [for neighbours with the whole block](../seeds-of-reports.md#a-majority-of-slow-relays).

A producer no longer [takes what it has dealt a first hop for greed](../seeds-of-the-compact-format.md), which had caused both breaches of `lean` among seeds 1 to 17.

**Seed 8 broke `lean` again, at 1.425.** The slow neighbours showed too late what had spread, so the producer released up to 61 generations of parity beside the second copies.
In a shallow mesh it now releases none while most neighbours grant under 40 Mbit/s and two are not narrow. Simulated, seed 8 gives 1.327, and `lean` holds on all of seeds 1 to 200, so `they_are_lean_among_slow_relays_on_further_seeds_too` is a plain test of 18 to 32. `on-time` breaks on 5 of the 200, as it did on about one in fifty.
