# Old blocks get the slack

**With `preview.slack`, a node neither sends nor requests an old block while a live one can still be on time. Old blocks keep a quarter of the time.** After a simulated heal on crowded machines, the p99 of live blocks fell from 2.40 to 1.35 s, and catching up took 25 s for 19.

## The problem

Among 2,965 real nodes, untouched nodes went from 1,370 to 2,010 ms when a sixth returned. Catching up took the cores of live blocks. The uplink's queue puts live blocks first, but on a line with room that holds nothing back.
[The rules for starved nodes](starved-catch-up.md) worked only at the fetcher, only once it counted as starved, and a single search switched them off in a whole region.

## The rule

| | Where |
|---|---|
| A block is *passing* while it is under 1.5 s old, and is undecoded here or lacking at over a quarter of the peers. A light one counts only after 750 ms, or a fast chain would leave no slack. | The multicast's `transfer/passing.rs` |
| Meanwhile old blocks are neither sent nor requested, for at most 3 s at a stretch and three quarters of the time. | Its `slack.rs` |
| A sender's window holds two least round trips and 120 ms at its measured rate. | The mesh's `turns/in_slack.rs` |
| After a block has taken over 1 s, pulls stop 300 ms before the next. | The same |
| A block that is sought by hash has a deadline. Its holders do not keep it back, and its windows begin wide. | Both |
| A late block that lacks more than its tail gives way to a newer or a sought one. Only a node's own search makes its missed block urgent. | `turns/mod.rs` |

None of it asks whether the node is starved. When the switch goes on, `turns/by_starvation.rs` and `CATCH_UP_HEADROOM` go, and `Turn` loses `ends_wait` and `expiring_go_on`.
With the switch off, two scenarios with starved nodes that return gave the same hashes as before.

## Results

All are simulated, with 8 MiB blocks, 30 % loss and three relays on two cores. A delivery counts if its node was connected from 1.5 s before the publish. Each cell is one run, on seeds that no trial had used.

| | Seed | p99, s: off | On | Late: off | On | Slowest catch-up, s: off | On |
|---|--:|--:|--:|--:|--:|--:|--:|
| 24 of 49 nodes are cut off for 20 s | 101 | 2.40 | **1.33** | 122 of 862 | 0 | 19 | 25 |
| | 102 | 2.25 | **1.34** | 39 of 840 | 1 | 26 | 25 |
| | 103 | not run | **1.35** | | 2 of 851 | | 27 |
| That, and a sixth are killed and a tenth paused | 101 | 2.37 | **1.49** | 142 of 941 | 9 | 19 | 25 |
| | 102 | 2.63 | **1.46** | 135 of 926 | 8 | 20 | 26 |
| A sixth of 61 die | 101 | 1.62 | 1.62 | 5 of 414 | 5 | | |

Those runs had no exception for blocks that are sought by hash. One came a second late from a holder of a fast chain, so we added the exceptions. **With them, as the code is now, the runs with all faults miss 1.5 s:**

| | Seed | p99, s | Late |
|---|--:|--:|--:|
| The cut | 101 | 1.35 | 0 of 862 |
| All faults | 101 | 1.61 | 16 of 941 |
| | 102 | 1.55 | 11 of 926 |

We suspect that flooded searches now get past the holders' wait, and did not play each exception by itself.

In the trial that came first, each part was played by itself at the returning nodes, on two seeds:

| | First block's p50, s | Later p99, s |
|---|---|---|
| None | 2.92; 2.24 | 2.33; 2.36 |
| The sender waits | 2.70; 2.03 | 1.56; 1.78 |
| Others' searches are not urgent | 2.39; 2.27 | 1.45; 1.78 |
| A lost block gives way | 1.44; 1.28 | 2.10; 1.65 |
| The window by rate, without the sender's wait | 3.30; not run | 3.07 |

That trial gave ME3's node 11 and 22 gaps on two seeds of four. With [blocks kept by time](retention-by-time.md) it gets every block on all four. A node on 200 Mbit/s still gets its newest 64 within 60 s, and [NE2](bugs/ne2-expiring-blocks-make-live-ones-late.md)'s expected failure passes.

## What is left

- **Deaths are not helped.** No old block moves then. A dead parent is excused as a slow one, and the trial's cure for that made real processes 50 to 190 ms slower at the median.
- **The checker still breaks `on-time` in these runs, and by more:** 14 and 15 s, for 7 and 8. The trial traced that to a block that the partition left unconfirmed, and that was put again after the heal. It moves as an old block.
- **A fetch by hash is slower at a starved node that catches up.** In [CP6](bugs/cp6-by-hash-waits-behind-catch-up.md)'s case, ten runs took 2.1 to 3.0 s with the switch off, and 1.9 to 4.7 s with it on, of which five broke `by-hash`. Without the rule that a late block gives way, four runs of four held, which had all broken with it.
  Wider or narrower windows, and letting no missed block go beside a sought one, did not help. That must be cured before the switch goes on.
- Two more tests fail with the switch on. `many_blocks_from_a_slow_holder_*` has three blocks take a detour, and in `nodes_that_share_their_cores_recover_from_a_partition` a block took 1,540 ms before the exceptions. Only about 95 tests were played with it.
- The sender's quarter and the fetcher's are counted apart, and need not coincide.
- This build has not run on real processes.
