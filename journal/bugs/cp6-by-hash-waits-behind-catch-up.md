# CP6. At a node that is short of CPU, a fetch by hash waits behind catch-up

**Status:** partly fixed. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** A wiped member beside 8 to 13 busy loops was asked for blocks of 8 MiB. Of twelve fetches, three got 503 after 5 s, and three more took over 3 s. During each that failed, the node used at least five times the CPU that its block needs.

**Cause.** It is probably that of [CP2](cp2-catch-up-starves-live-blocks.md). The queue of pieces was not observed here.

**Fix.** The rules for CP2 bound what waits ahead of such a block. In one real run, on a machine that was busy with other work, four fetches all got 200, but in 2.5 to 4.5 s.
The node used 0.4 to 0.8 s of CPU during each. A block cost it 0.22 s, and so did the live one that came every 2 s. In a second run they took 1.3 to 1.8 s, which holds.

**Test.** `it_fetches_by_hash_in_time_on_other_seeds_too` in `crates/rhizome-lab/tests/simulator/crowding.rs` is expected to fail on one of 100 seeds. Seed 8 showed the bug in 0.5.0, and is now a passing test, probably by chance.
Simulated on 0.06 cores, its fetch took 3.3 s, and 2.4 s with the disk kept.
That is at the edge of the node's CPU: three seeds of eight broke `by-hash`, and one of those does with the disk kept too. On 0.08 cores all eight held.
With [old blocks in the slack](../slack.md), 6 of the 100 still break on 0.06 cores, at 3.0 to 3.6 s.
On a later build 2 of 40 do. In both, a missed block is pulled again before the sought one is whole, probably because the old blocks' quarter of the time has come.
