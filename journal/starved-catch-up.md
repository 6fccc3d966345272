# Catching up on a machine that is short of CPU

**A starved node now pulls missed blocks more slowly. After a partition that kept 91 nodes on time. Among 487 it only shortened the tail, and a third of the deliveries were still late.**

**The gap was never in force in a release.** Only the patch switched it on, so the builds with "the rule" below had the window alone. Its code is gone, and [other rules](bugs/cp2-catch-up-starves-live-blocks.md) keep the cores for live blocks.

## The problem

Among [1,499 real nodes](three-thousand.md#with-faults), live blocks took up to 42 s in two continents that had been cut off.

Returning nodes pull what they missed at their line's rate, which crowded machines cannot follow. The slowest finished a dozen blocks all in one second, after 15 s of nothing much.
The simulator shows only a trace of this: on a fifth of a core, the worst block from 6 s after a cut of 22 s takes 1.8 s. It has no tunnel, and its nodes do not share a machine.
Does a starved node recover sooner if it pulls less at once, lets unfinished live blocks go first, or serves others more slowly? Thirty machines in two regions should do.

## The options

91 real nodes ran on 31 machines, with three relays on two cores and 30 % loss. The 48 in Asia were cut off for 24 s. The times are theirs, for the 19 blocks from 8 s after the cure on: 912 deliveries.
Each row is one run, in their order. A node is *starved* while its timers are often 10 ms late, as the rate controller already reckons.

- **Window:** it pulls about 64 generations at once from all neighbours together. Otherwise it pulls 16 or more from each.
- **Yield:** it pulls nothing while any live block is unfinished, without the bounds of rule K6.
- **Gap:** it leaves so long between two bursts of the background class.

| Rule | p50 | p99 | Max, s | Over 1.5 s | Caught up: median, slowest, s | Dropped by sockets |
|---|--:|--:|--:|--:|--:|--:|
| Window | 0.98 | 5.13 | 10.53 | 59 | 20, 24 | 3,330 |
| None | 0.90 | 4.17 | 6.81 | 128 | 14, 18 | 115,175 |
| Window and yield | 0.94 | 2.07 | 4.11 | 52 | 17, 24 | 47,709 |
| Window, yield and a gap of 6 ms | 0.95 | 1.27 | 1.36 | 0 | 31, 35 | 341 |
| A gap of 6 ms | 1.11 | 1.47 | 2.09 | 7 | 42, 49 | 7,449 |
| Window and a gap of 6 ms | 1.02 | 1.32 | 1.49 | 0 | 34, 39 | 7,391 |
| None | 0.94 | 2.54 | 3.59 | 66 | 16, 16 | 8,534 |
| **Window and a gap of 3 ms** | 0.95 | 1.24 | 1.35 | 0 | 25, 26 | 177 |

We had guessed that pulling was the trouble. Serving mattered more: the uplink puts live blocks first, but on an idle line that holds nothing back, and the cores go to whoever asks.
The yield added little, and would let a producer stop catch-up by signing headers, so it is left out. [The patch](../prototypes/starved-catch-up.patch), against `60a21a1a`, has all three.

## The cost, and what is not known

`catch-up` and `on-time` pull apart here. At these rates a starved node makes up about 30 blocks of 8 MiB in 60 s, where it made up about 50, and 64 are promised. We chose the live blocks.
A starved node's fetches by hash have the same limits, and were not measured. A node with CPU to spare is not affected.

The chosen row is a single run, of the patch. The gap is a constant that suits these machines, and slower ones may need more. The run of 1,499 nodes was not repeated.
The simulated case gains little: its worst block takes 1,697 ms for 1,787.
With the rules of CP2 it holds `recovers` on seeds 1 to 8, where the worst block takes 1,277 to 1,443 ms. On seed 10 one took 1,705 ms.
With [old blocks in the slack](slack.md), the worst takes 1,220 ms there, and 1,196 to 1,263 on seeds 2 to 4. `they_recover_from_it_on_another_seed_too` plays seed 10 as a plain test.

## The question for 490 real nodes

The worst case among 1,499 nodes was at the slowest of 88 machines that had been cut off, and there catching up already took 56.7 s. Thirty machines had none so slow.
Does the rule cure such machines, or break `catch-up` on them? That needs as many machines behind the cut, the same faults, and both builds in turns.

**It does neither.** 487 real nodes ran on 163 machines, with kills and pauses. The 264 in Asia were cut off for 22 s, and the producer was killed 7 s after the cure.
The times are theirs, for blocks 42 to 55: 3,696 deliveries. The first run met cold memory. The builds differ in more than this rule.

| Build | p50 | p99 | Max, s | Over 1.5 s | Caught up: median, slowest, s | Dropped by sockets | The checker's p99 of the whole run, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| `304aa6ea`, with the rule | 1.15 | 9.6 | 17.8 | 1,336 | 18, 32 | 791,000 | 13.4 |
| `113973e5` | 1.17 | 14.8 | 24.8 | 1,234 | 17, 38 | 2,022,000 | 3.1 |
| `304aa6ea` | 1.14 | 8.7 | 27.7 | 1,110 | 17, 43 | 757,000 | 1.8 |
| `113973e5` | 1.09 | 16.9 | 44.0 | 973 | 15, 69 | 1,849,000 | 10.2 |

`on-time` and `recovers` broke in all four, and `catch-up` in the last. All 26,235 deliveries of each run had the right bytes. We have not traced why the last column swings so.

We keep the rule, since the tail is two fifths shorter and the slowest node catches up sooner. But a tenth more deliveries are late, and the smaller test flattered it.
A gap that follows what the cores manage is the next thing to try.
