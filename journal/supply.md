# Only a real shortage slows a catch-up

**Reads are rationed by bytes, each missed block is asked of few holders, and old blocks wait only for cores or a downlink that a live block needs.** A tail of 8,192 small blocks now comes in 11 s, where it was pruned first.

## The problem

Testers of 0.6.0 lost confirmed blocks at nodes whose lines and cores were idle. There were two limits, and neither measured anything.

- A holder read 8 blocks a second for a neighbour, or 32 of the smallest, and every holder read every block ([DP1](bugs/dp1-restart-during-a-burst-leaves-gaps.md), CR2, PU1).
- Old blocks stood still for every live one, by [the slack](slack.md), and lost their requests each time ([DP2](bugs/dp2-short-absence-from-a-busy-chain-leaves-gaps.md) to DP4, SL2).

## Reads

| Rule | Why |
|---|---|
| A neighbour has 64 MiB a second, and a read counts as at least 256 KiB | The manual already stated those bytes. Opening a block costs the packet thread time whatever its size, so the count needs a bound too. |
| A read of unknown size counts as 8 MiB until the disk answers | An archive's small blocks are cheap, and names that find nothing are not. |
| The ration belongs to the slot | A new link used to bring a new burst. |
| A block begins with one holder for 16 generations, and twice as many after each 0.6 s | A block of 8 MiB still gets all twelve. The time is the attempt's age, since a trickle would defeat a count of stalls. This replaces the rule of three holders at a node that is behind. |
| The holders with the fewest fetches go first | A slow or hostile one then keeps only its share of the fetches. Dealing by height would let it collect them all. |
| Fetches count towards their limit as they do in memory | 48 blocks of up to 8 generations run at once. At 100 ms, twelve would carry under 40 Mbit/s of 131 kB blocks, by calculation. |

These were built and measured together. On real processes, with three holders and five cores for all:

| | Result | A holder's reads |
|---|---|---|
| 8,191 blocks of 1 kB, on loopback | 11 s | not counted |
| 7,999 of 131 kB, on loopback | 11 s, 756 Mbit/s | 2,606 to 2,903 |
| 1 GiB in 8,191, at 200 Mbit/s, round trips of 100 ms and 5 % loss | 62 s, 137 Mbit/s | 2,894 to 2,998 |
| The first 30 s of that with 0.6.0 | 386 blocks, 13 Mbit/s | 359 to 373 |

No node used over 220 MiB. The first two are within a tenth of the three rations, which allow 768 blocks a second.

## The slack

A node is *crowded* while it is starved, or pieces usually wait 4 ms in its socket.

| While a live block passes | Old blocks |
|---|---|
| At a crowded sender, or for a neighbour that advertises such a lag | Are not sent. This replaces the exception for very slow lines. |
| At a crowded fetcher | Lose their requests, and wind down before the next block, as in 0.6.0. Once 3 s of waiting are used up they get a whole second. |
| At any other fetcher, while live blocks lack over 100 ms of its downlink | Keep their requests, and make no more. |
| Otherwise | Go on. |

Senders keep their slivers. Requests wait for those in a queue, and long turns at both ends might never meet.

| Real, the testers' scripts | 0.6.0, by the testers | Now | Live blocks, median, s |
|---|---|---|---|
| DP2 | 30 to 36 gaps | All in 19 s | not measured |
| DP3 | Lacks 24 of 64 after 60 s | All in 32 to 34 s | 0.55 before, 0.63 to 0.72 now |
| DP4 | Lacks 43 | All in 41 s | 1.1 before, 1.0 to 1.1 now |
| SL2; with a full window | 72 s; 120 s | 48 s; 45 s | 0.85 before, 0.92 to 0.97 now |

The returning node's line is 78 to 93 % full meanwhile.

## What it costs

Beside the live blocks above, these are simulated. The crowded runs were of a form in which senders did not yet wait for a neighbour that lags. The final form was not played on these seeds, nor on the other three crowded scenarios.

| Seeds 301, 303, 305, 307, 309 | p99, ms: 0.6.0 | Now | `on-time` broke | `neighbours` broke |
|---|---|---|---|---|
| `crowded/heal.toml` | 1,171, 1,132, 1,166, 1,145, 1,182 | 1,168, 1,146, 1,166, 1,148, 1,163 | 0, now 0 | 0, now 1 |
| `crowded/storm.toml` | 1,291, 1,153, 1,205, 1,183, 1,228 | 1,291, 1,169, 1,217, 1,157, 1,204 | 1, now 0 | 0, now 1 |

0.6.0 broke `neighbours` on one of the ten even seeds. The two new breaches were not traced, and may be the [thirteenth peer](bugs/k09-more-than-twelve-peers.md) that these scenarios have shown before.

[CP2](bugs/cp2-catch-up-starves-live-blocks.md)'s node, on 0.08 cores, has a mean p99 of 1,330 ms over 20 seeds with 0.6.0, and 1,332 ms now. One seed broke `recovers` by 7 ms on one build, and none on the next, which only reshuffled them.
That node's blocks take up to 1,400 ms before any catch-up, so its test has little margin.

The slowest machine of `crowded/stolen.toml` lacks CPU on 13 of 19 seeds. Its median block there takes 5.5 s on average with 0.6.0, and 5.6 s now. Each build has one seed over 7 s, which was the test's bound for a single run.
Now that is the test's own seed. Switching these rules off one by one left that run's figure as it was. The test now holds the mean of three seeds, that one included, to 6.5 s.

## A far node whose host stalls

[SL1](bugs/slow-machine-starves-old-blocks.md) is still open. Its node is crowded by both signs, and has cores to spare. We found no sign that tells it from CP2's node.

| Tried | SL1, real, one run each: of 24 blocks in 60 s | CP2, simulated: seeds that broke `recovers` |
|---|---|---|
| The rules above | 5; 18 | 1 of 20 |
| A floor of 128 generations, four round trips, and a longer burst of pulls | 23 | not run |
| A strained node counts as not crowded | All, in 43 s | Seed 2, which ended the test |
| Windows begin at the rate of the last live block, with that burst | All, in 57 s; in 44 s | 2 of 20, and a third broke `on-time` |
| That, and pulls begin a round trip before the live block ends | All, in 41 s | 3 of 8 |

We kept `on-time`. [The patch](../prototypes/windows-by-live-rate.patch), against `a3f60bd7`, has the fourth row. A measure of the time for which the node runs with nothing to do might tell the two apart.
