# CP2. At a node that is short of CPU, live blocks wait behind catch-up

**Status:** partly fixed. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** A member shared its core with about 20 busy loops, got 8 MiB every 2 s at 10 % loss, and lost its disk. Its median live block then took 8 to 18 s. With its disk kept, that was 1.0 to 1.4 s.

**Cause.** The next missed block is pulled once the last one's pieces have arrived, verified or not. So pieces pile up, 19,000 in one run, and live blocks get only an equal turn among them.

**Fix.** At a starved node:

- A pull keeps its place in its sender's window until its pieces are verified. So a peer that floods its own inbox closes only its own window.
- While a missed block is open and a backlog waits, a job holds a series of batches.
- Missed blocks give way until the live one is decoded, and not only until most of it has arrived. The last generations of a large one are no exception, since they bring on its hash.
- Pulls stop up to 450 ms before the next live block is expected, by the last interval.
- The node's own stalls do not make a fetch overdue. That had turned catch-up into searches after 18 s, and those do not give way.

The producer also made it worse. A first hop that has the whole block stops its feedback, and was then taken for silent. So the producer released all its parity, 269 generations for 213,
and only the starved node was left to take them. Such a first hop no longer counts as failing. On seeds 1 to 20, `recovers` broke on 9 before that, and on 5 after.

**What failed,** simulated, on seed 1. The slowest block from 6 s on took 1.9 s with the first rule alone, and 1.7 s with the first three. Windows of 32 or 16 generations left 1.7 and 1.6 s, and would slow a far node's catch-up.
Holding a missed block's hash back while a live one passes cured one traced case, and left the count of broken seeds as it was, with and without the producer's fix. An earlier stop of the pulls only traded `recovers` for `catch-up`.

**Test.** `a_node_that_is_short_of_cpu_gets_live_blocks_on_time_while_it_catches_up` in `crates/rhizome-lab/tests/simulator/limits.rs`. Simulated on 0.08 cores, the p99 was 3.9 to 4.6 s. A block alone takes 1.3 s there.

**Cost.** A starved node catches up more slowly. The test's node makes up 24 blocks of 8 MiB in 58 s, where it took 52 s with the first three rules. Where blocks come at uneven times, the fourth rule gains nothing.

**Still open.** Of seeds 1 to 20, the test's scenario breaks `recovers` on 5, `on-time` on 12 and `catch-up` on 2. With the compact format, `recovers` broke on 2 even before the producer's fix.
Part of that is the plain cost of a block on 0.08 cores. With the disk kept, two late seeds still broke `on-time`, at 1.56 and 1.58 s, but held `recovers`. With [slack and its cures](../seeds-of-slack-and-lean.md#a-slow-node-that-catches-up), one seed of the 20 broke `recovers`, and none since they were reshuffled again.
So `it_gets_them_on_time_on_other_seeds_too` holds seeds 4 to 20 to it. Since [its socket's overflow is repaired at once](../seeds-of-reports.md#a-slow-nodes-socket-overflows), none of 40 seeds breaks it. The bug counts as open, and no test shows it.
