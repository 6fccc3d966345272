# Shares: holding a rate beside another flow

**Beside a flow that keeps a queue full, a cut cures nothing and a run of packets gets one through.** So a node that sees such a *rival* keeps its rate and sends packets singly.
This amends [limits](limits.md) and [what moves a limit](measured-limits.md). [The description](congestion-rules.md#beside-another-flow) has the rules.

All figures are simulated, with blocks of 8 MiB. Times are the p99 in ms. Other parts changed between the columns too, and nothing was run on real processes.

## The problem

The simulated BBR paces packet by packet at the line's rate, so its queue never has room for more than one. Runs lost 96 to 99 %. The uplink was cut to what got through,
BBR took the rest, and the next cut followed. Single packets lose 60 to 80 % at any rate, so the throughput is in proportion to what is offered.

## Where it stands

| Case, 12 nodes unless stated | Before, seed 1 | Now |
|---|--:|--:|
| `beside-bbr`: 1,000 Mbit/s, 20 nodes | 2,975 | 611 to 895, 12 seeds |
| BBR at the producer, 300 Mbit/s | 7,672 | 1,327 and 1,407 |
| The same, 400 Mbit/s and 30 % loss | 11,451 | **1,609 and 1,644** |
| The same, 500 Mbit/s, from before the node starts | 11,589 | 1,238 and 1,461 |
| The same, 500 Mbit/s and a queue of 200 ms | 993 | **1,209** |
| BBR into three relays, 500 Mbit/s | 1,495 | 1,029 and 1,391 |
| 4 MiB every 200 ms, 14 nodes, BBR at a leader and two relays | 7,773 | 1,446 |
| `beside-cubic`: the median; the p99 | 780; 925 | 508; 1,010 over 12 blocks |
| `lines-fall`, seed 13 | 1,539 | 1,426, the worst of 17 seeds |
| `slow-majority`: the most that a node receives | 1.73 | 1.32 to 1.39 on 8 seeds of 10 |
| `large-bucket`: the worst policer's drops | 48 % | 14 and 15 % |
| `deep-dip`, three seeds | 9,452 to 12,494 | 11,375 to 11,888 |

## The steps

| Step | Gain |
|---|---|
| Single packets, and cuts to twice the throughput | `beside-bbr`: 2,975 to 1,390 |
| No cut below twice the best throughput of 3 s | To about 830 |
| Offering up to twice the rate, and not counting the drops as the neighbours' waste | At 300 Mbit/s: 2,000 to 1,400 |
| A rival is presumed when a long queue shuts a fast uplink out | A block that meets BBR's start-up: 850 to 1,460, and once 2,049, to 550 to 640 |
| A light load with drops cuts to the best throughput of 3 s, and an undo needs a cut that reached it | `large-bucket`: 48 to 12 % |
| A clean sample right after heavy loss undoes the cuts | An outage of 400 ms on a fast chain: 820 and 839 to 734 and 812 |
| A relay with under 67 Mbit/s of downlink offers a quarter of it | `slow-majority`: 1.51 to 1.66, to 1.31 to 1.40 |

## What failed

| Option | Result |
|---|---|
| Runs of two packets | 1,939 against 1,389, and 4,354 against 2,828 at 300 Mbit/s |
| Single packets only once the queue has dropped | The first block beside BBR: 1,301 against 602 |
| A rival wherever a lighter load still drops | Halved lines had false rivals, and dropped 25 to 40 % |
| Counting a trickle's gaps as loss, and not as outages | No false rival on one seed of `deep-dip`, but its block took 13.5 s and broke `stable` |
| Judging a flood by the five nearest links | `lines-fall`: from 33 ms worse to 87 better |
| A second, slow loop for the ceiling | Not built. The best throughput of 3 s serves as the ceiling, and as the floor beside a rival. |
| A grant that asks for single packets | Not built. One hostile neighbour could then spend a sender's core. |

## Leaving rules out

Six older rules of `Limit` were switched off, and none was deleted. Without all six, halved lines dropped 5 to 8 % instead of 0 to 3, on four seeds.
Without the slight rise from a train, one seed of two went from 1 to 5 %. Without the proven rate, the floor under a standing queue and the rule for hidden queues,
a node that starts beside BBR was 40 and 140 ms slower. Two seeds a case cannot show the rare faults for which those three were made.

Thirteen numbers went all the same: most were near copies of times that the link, the neighbours or the packet thread already name. One was added, the fair share.

## Wrong guesses

- **That offering the line's rate gets half of the line.** It gets a fifth to two fifths.
- **That a sample's loss is true.** A link takes a long gap after a silence for an outage, and reports no loss. So a line of 2 Mbit/s seems to swing, and looks shared.
  A rival therefore ends once a queue has stood for 3 s.
- **That the queue of one block has ended by the next.** Its first sample may meet the rival's, so only idle time shows that.

## Still wrong

- The producer's queue drops 60 to 75 % beside BBR, which breaks `polite`. BBR kept about 870 of 1,000 Mbit/s, and 887 before.
- Single packets cost a turn of the packet thread each. At 500 Mbit/s and less the producer uses 0.35 to 0.43 cores, which breaks `footprint`, and nodes receive up to 1.45 times the block at 10 % loss.
- At 400 to 500 Mbit/s with 10 to 30 % loss, the block that meets BBR's start-up takes 1.5 to 1.65 s.
- A path has no rivals. With BBR on an ocean of 500 Mbit/s, blocks take 2.3 to 3.2 s.
- A downlink learns no ceiling of this kind, and `stale-baseline` drops 27 %, where it dropped 18.
- On one seed of four, an ocean of 500 Mbit/s with no other flow dropped 25 %, and one node used over twice the usual CPU time. It probably took the other nodes' traffic for a rival. That was not traced.
