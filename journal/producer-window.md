# The producer's window follows what its neighbours take

> **Partly superseded:** who counts as idle (see [overload](overload.md)).

The producer lets the next block go when over a third of its neighbours lack no more than they took in the last tree delay. A block counts
for as long as they are still getting it. This replaces the window in [congestion](congestion.md#overload-a-window-for-the-producer), which
was 90 ms of the producer's own uplink, and forgot a block after 1.5 s. All figures are simulated. [Overload](overload.md) changes who counts as idle.

## The problem

An audit of real processes that were short of cores saw the producer accept 11 to 15 blocks in 30 s, whether the mesh delivered 14 % or
106 % of what it could. The window had three faults.

- **It forgot by age.** A block stopped counting after 1.5 s, and a second rule that refused the publisher gave up after 4 s. So the slower the
  mesh, the less the window held back. Nodes had eight blocks in hand, and gave the oldest up.
- **It was measured at the wrong end.** With far neighbours, 90 ms is less than a generation needs to reach one and be reported, and the producer
  idled for a quarter of a second between blocks. With a fast line and slow relays, 90 ms is a whole block.
- **Four liars of twelve could open it**, since it went by the fourth best.

A block that was being signed did not count at all, so on a starved core several were let go together.

## The options

Milliseconds a block at the median node, for 12 to 16 blocks offered too fast, as a mean of four seeds. *Far* is twelve nodes in four
regions at 100 Mbit/s, *fast* the same at 1,000, and *target* 24 nodes at 300 Mbit/s and 30 % loss. *Starved* is 24 nodes on 1.5 cores.

| Window | Far | Fast | Target | Starved |
|---|--:|--:|--:|--:|
| 90 ms of the uplink, with ages | 1,097 | 130 | 476 | 3,193 |
| The tree delay, of the uplink | 992 | 113 | 503 | 7,738, and blocks lost |
| 69 generations | 963 | 270 | 483 | 3,282 |
| What neighbours took in the last tree delay, plus 32 | 948 | 138 | 503 | 3,327 |
| The same, going by the median neighbour | 950 | 310 | 495 | 3,459 |
| What they took in half the tree delay, plus 32 | 978 | 209 | 483 | 3,424 |

A longer time of the producer's own uplink was our first guess, and it made the collapse worse: at 1,000 Mbit/s it is three blocks. A fixed
number of generations stops and waits on fast lines. Only the neighbours' own rate fits both. We take the larger of that and 32, not the sum,
which kept a queue at the relays. Going by the best third also keeps slow neighbours from holding up the rest.

The first version still sent blocks in pairs on starved cores. Neighbours had completed nothing for 0.7 s and counted as idle, because the
producer itself was still committing to the block. That time no longer counts.

## What it measures

Eight seeds. The times in brackets are the p99 from publish to delivery.

| | Before | After |
|---|--:|--:|
| Far | 1,102 | 1,012 |
| Fast | 129 | 138 |
| Target | 493 | 488 |
| The target, with 1,000 Mbit/s at the producer | 570 | 526 |
| Starved | 3,217 (10.2 s) | 3,214 (9.4 s) |
| 12 nodes on 0.4 cores | 6,686 (54 s) | 5,572 (15 s) |

On fast lines the window needs a few blocks to open, like any slow start. At the target's overload nodes receive 1.32 times the block, not 1.26.
Among twelve far nodes on the built-in map, `stable` still breaks on one seed in eight, as it did before on another.

Two thirds of the producer's neighbours can now slow it for as long as they complete a generation every 0.7 s. No rule can tell them from a
slow mesh whose other third lies.
