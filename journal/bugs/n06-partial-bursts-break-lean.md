# N6. `lean` breaks when the loss comes in partial bursts

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** With 20 % of loss in bursts that lose 60 %, the median node received 1.85 times the block on 8 of 8 simulated seeds, and 1.81 on real
processes. Steady loss gives 1.27.

**Cause.** The estimate restarts at the burst's loss, and reaches the sender a round trip later. Its redundancy then arrives whole on a clean link.

**Fix.** The sender tests each link's reports for bursts. Where it finds them, redundancy covers only the loss between them: `crates/rhizome-congestion/src/calm.rs`.
Simulated, on ten fresh seeds, the median node now receives 1.28 to 1.38 times the block. The p99 is about 800 ms, and was about 860.

Two refinements lost. Covering the median sample above 27 % of loss made the blocks of [N2](n02-partial-bursts-cut-the-rate.md) later. Covering the mean where a repair is dear broke `lean` on 3 of 6 seeds.

**Test.** `loss_that_comes_in_partial_bursts_is_lean` in `crates/rhizome-lab/tests/simulator/limits.rs`, and the tests in `crates/rhizome-congestion/src/calm.rs`.

**Cost.** Where mild bursts fill most of the time, blocks take more repairs. With bursts that lose 35 %, at a mean of 20 %, the p99 of twelve nodes rose from 729 to 860 ms, and the bytes fell from 1.47 to 1.32.
With bursts that lose 50 %, at a mean of 30 %, an earlier form of the rule took the p99 of 60 nodes from 864 to 990 ms.
The margin is thin among twelve nodes: with 12 % of loss between the bursts, one of six runs of four blocks received 1.402.

**A far producer.** Seed 13 of that test later received 1.418, with its producer in Sydney. First hops took bursts for narrow paths, and their tolls moved stripes in the middle of a block.
The producer then wrote off the copies that were still on their way, and released up to 27 more generations of parity. The copies spread anyway, by pulls.
Now, among fewer than 100 members and while most links have bursts, the copies of a sound first hop that has narrowed its grant still count: `is_slowed_by_bursts` in `transfer/seeding.rs`.
Simulated, seed 13 receives 1.356, with the same p99, and seeds 1 to 17 receive 1.24 to 1.36. On 20 fresh seeds with a producer in Sydney, the mean fell from 1.361 to 1.339 and the most from 1.398 to 1.364.
That cost time: their mean p99 rose from 953 to 978 ms. The false cuts of paths remain, as in N2.

Two other ideas lost, on five seeds with such a producer. Covering 20 % of loss on the producer's links gave up to 1.417. Allowing first hops one or two more round trips gave up to 1.387, and missed the cause: none had counted as failing.

**Still open.** On real processes, `audit/run.py weather` gave 1.42 and 1.45 times the blocks, where it had given 1.82. That still breaks `lean`. Three later runs on busy cores gave 1.31 to 1.40. With blocks of 8 MiB the simulator keeps the promise, on 36 further runs.
With blocks of 1 MiB it gives 1.35 to 1.46 on four seeds, where steady loss gives 1.29 to 1.32. `small_blocks_are_lean_when_the_loss_comes_in_partial_bursts`, in `limits.rs` too, is expected to fail.
