# Twelve mixes of the sixth edition have blocks that are late by 2 to 55 s

**Status:** open. **Found by:** 3,000 fresh seeds of `rhizome sim --edition 6 --hollow --fault-mix`.

**How it showed.** All twelve still break `on-time` before 0.5.0 (simulated). In eleven the horizon holds the blocks up: each keeps the promise with `horizon = 64` in place of 16, and also with a clock.

| Mix | Slowest, s | With the wider horizon | What stands still |
|---|--:|--:|---|
| 7200057, 7200104, 7200138, 7200379, 7401028, 7401614, 7402007 | 6.4 to 39.7 | 0.2 to 0.6 | One of two producers is away for 35 to 58 s, and few or no relays have a position. |
| 7200149 | 2.3 | 0.4 | The same, but most relays have a position. Others get blocks 2 s late. |
| 7200181 | 20.7 | 0.2 | Three of four producers are cut off for 50 s, and no relay has a position. |
| 7401137, 7401433 | 2.1, 3.7 | 0.1, 0.3 | The hosts' positions, after a partition of 46 or 49 s. |
| 7401896 | 54.5 | 54.5 | A restarted producer has 6 of the 7 answers that it needs before it signs. |

**Cause.** The first nine are [E1](e01-relays-stall-without-keepers.md): too few keepers are in reach to enter a height. In the next two, by reading, the hosts still wait for missed blocks when the next comes, so it lies beyond their horizon.

In 7401896 seven honest witnesses and a polluter were in the producer's reach for 4.4 s, so the checker owes the block. But only six answers counted, and then others failed for 29 s.
One of the seven had come back with an empty disk 7 s before. That its answer is the missing one was not confirmed.

**Fix.** None. The wider horizon was tried, as above. It only puts the stop off, and lets a hostile producer send as many turns early. Fewer answers would let a producer with an old disk sign a height twice.

**Test.** In `crates/rhizome-lab/tests/simulator/late_mixes.rs`, `blocks_are_on_time_although_positions_stand_still` is expected to fail, and `they_are_on_time_under_a_wider_horizon` passes.
`a_producer_that_restarts_among_few_witnesses_signs_on_time` plays 7401896, which has held since protocol 14. We have not traced why, so that cause counts as open, and no test shows it.

**Cost.** None.
