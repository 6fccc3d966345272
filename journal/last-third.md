# The last third of the CPU, and the last 700 datagrams

**Neither aim is met.** A relay was to take half of 0.3.0's CPU, and to handle at most 20,000 datagrams a block. Three small rules save about 200 datagrams and 3 % of the
simulated CPU, which is too little for real nodes to show. Among 300 simulated nodes the median relay handles 20,730.

No single cost is far from its roofline any longer. What could still save much either gives up the homomorphic check, costs time, or changes every producer's roster entry.

## The CPU against the roofline

A mean relay of 12 real nodes at `2d855ab8`, with 30 % loss and single datagrams, from `scripts/cpu.py`. Other work kept the host full.

[Earlier accounts](arena.md) compared such profiles with warm benchmarks, and put a factor of three down to cold caches. But the commitments' square roots touch no memory, and they too
take about twice their benchmark's time here. So most of that factor is the host, and the last column doubles the warm figures of [arena](arena.md), [kernels](kernels.md) and
[arithmetic](arithmetic.md).

| ms a block | Sampled | Twice the warm cost |
|---|--:|--:|
| Checks | 25 | 15 |
| Decoding | 20 | 10 |
| Reading commitments | 11 | 7 |
| Mixing, and choosing what to send | 12 | 7 |
| Sealing and opening | 12 | 7 |
| Taking pieces in, batches and verdicts | 17 | 4 |
| Restoring and hashing | 8 | 6 |
| `sendmsg` | 19 | |
| `recvmmsg`, of both sockets | 16 | |
| Sleeping and waking, 274 times | 9 | |
| Timers | 13 | |
| Feedback, read and written | 7 | |
| Disk | 10 | |
| The client | 7 | |
| All else | 17 | |
| **All** | **203** | |

Half of 0.3.0 takes a third off that, 66 ms. **The first seven rows at their roofline would save 49.** Intake by the run and one arena for a block touch only the sixth row and 6 ms of copies.
The allocator's 12 ms, in a second profile, lie in over forty places. The largest is the first touch of a decoded chunk, and no other is above 0.5 ms.

## Where the datagrams go

Simulated: 150 nodes on the measured map, three blocks. A relay needs 6,341 pieces, and received 1,010 more:

| Pieces received in vain | |
|---|--:|
| The rest of the run that completed a generation | 469 |
| After the block had enough, or was restored | 252 |
| Of generations that parity stood in for | 133 |
| From a second sender, as after a top-up | 99 |
| A repair that was not needed | 48 |
| Dependent | 8 |

Each costs 2.4 datagrams, sent and received. Of about 630 frames of feedback, 210 were periodic, 165 reported a run that fell short, and 140 moved a request.
Of 800 runs, 490 were recoded below full rank. [Real relays lose no datagram](three-thousand.md) that simulated ones do not.

## What was kept

Simulated. A p99 moves by 20 ms from seed to seed.

| | Run | p50, p99 | Gain |
|---|---|---|---|
| **A generation that nobody waits for** gets no top-up, and periodic feedback reports its shortfall | 80 nodes, one seed | 661, 725 to 661, 737 | 496 frames of feedback became 429, and 22 top-ups 11. The mean node sends 80 datagrams fewer. |
| **The tick** begins after 64 pieces and not 256, and ends after 16 ms and not 50 | 30 nodes, two seeds, with 16 pieces | 558, 662 to 557, 646 | 166 ms of CPU became 162. Fast chains are unchanged. Real packet threads woke 247 times for 274. |
| **A run that falls short is recoded once**, and not after each of its two batches | Not alone | | About 90 runs fewer, by the difference of two rules below. |

All three, with others' changes to timeouts and trees, among 50 nodes for two seeds: 20,378 datagrams became 20,194, and 174 ms of CPU 168. In bursts of loss they gain nothing that shows.

Real nodes do not show it. These are devnets of eight side by side, for three seeds, on a full host. The newer builds have all other changes of that day too.

| CPU a block | New over old |
|---|---|
| The tick, against `2d855ab8` | 0.99, 1.03, 1.03 |
| All three (`6d320856`), against `2d855ab8` | 0.98, 0.97, 1.03 |
| The same against 0.3.0 | 0.86, 0.82, 0.88 |

Sixteen nodes in turns took 250, 206 and 227 ms, against 0.3.0's 225, 293 and 224. Their p99 was 927, 788 and 1,045 ms, against 834, 1,142 and 742. The host drifted too much for a ratio.
With AVX-512 switched off, sixteen nodes of 0.3.0 were late on the eight cores, so we made no such comparison.

## What was tried, and not kept

| Simulated | Result |
|---|---|
| A tick of 2 ms, of 1 ms, or none, as a node with CPU to spare might take | The p50 fell by 7, 12 and 14 ms, for 4 %, 13 % and 100 % more CPU. With no tick the fast leader's p99 fell by 2 ms, and many proposers' by 3 at 2.5 times the CPU. So the tick is not what delays fast chains. |
| A tick of a 32nd of the time that the block still needs | 661, 723 ms for 661, 725, at the same CPU. |
| A tick of 0.5 ms at the block's end | 4 ms at p50, for 4 % of the CPU. |
| A repair priced at 2 pieces and not 5 while there is slack | 50 to 110 pieces fewer sent, but 70 more runs, more feedback and more checks. The p50 rose by 1 to 5 ms. Still less redundancy set off timeouts, and sent more. |
| No haste for relayed generations with slack either | 25 datagrams fewer, and more timeouts. |
| No recoding while any piece of the generation awaits its check | 723 runs became 519, for 3 % of the CPU and 5 ms at p50. But on clean links only 6 % of pieces were then recoded before decoding, and not 39 %. |
| The same only once the counted rank is full | 609 runs, and a third less recoded. |

Our first guess was that surplus is the cheap part. It is not: a burst's size is already near its best, even if only datagrams are counted.

Argued, and not built:

- **Pieces of 43 elements** would save about 440 datagrams. Old rosters could keep working, if a header's width followed its producer's entry. But they would gain nothing, since only the producer can make
  a 43rd generator. Two widths would reach into the check that a header names the right generators, on which `fair` rests. And a path of 1,420 bytes, which carries most pieces whole today, would
  fragment every one.
- **Declining parity** that is due after the block should be complete could save at most the 108 pieces that a leaf gets too late. That parity is also the quickest rescue when a relay dies in mid-block.
