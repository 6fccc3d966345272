# Where the time goes

> **History.** Its figures are of earlier code. [Why blocks were late](late-blocks.md) is the newer account.

**The work on a block took 30 to 50 ms, and the rest of the time above the physical limit was round trips for repairs.** Once redundancy and parity had removed
most of those, full uplinks were the limit at 300 Mbit/s.

All figures are simulated, with 8 MiB blocks on the measured cities, in milliseconds.

## The problem

At 30 % loss and 300 Mbit/s the p99 was 200 to 250 above the physical limit. On better networks it was 260 to 400
above, so that 1 % loss was slower than 30 %, and 10 Gbit/s no faster than 1.

## The method

We logged every run of pieces that was queued or sent, and when each generation was complete and decoded at each node.
For one delivery, we took the generation that made the block whole and followed its last piece back to the producer.
Every millisecond then belongs to exactly one row below. Each column is the mean over the deliveries between the
98th and the 99.7th percentile of one run, with 400 nodes, 2 % hostile and two blocks, at `45e73f1`.

| Mbit/s, loss | 10,000, 0 | 1,000, 1 % | 300, 0 | 300, 30 % |
|---|--:|--:|--:|--:|
| Producer | Tokyo | Sydney | Frankfurt | Sydney |
| The client's upload | 5 | 5 | 5 | 5 |
| Hashing, signing, writing and two syncs | 9 | 9 | 9 | 9 |
| Waiting for commitments and the producer's uplink | 8 | 52 | 183 | 255 |
| The links' delays | 229 | 202 | 141 | 231 |
| On the wire, in shapers and in sockets | 8 | 13 | 34 | 25 |
| In relays' queues | 0 | 1 | 15 | 33 |
| Manifests, verifying and decoding | 24 | 15 | 6 | 6 |
| **Repairs from the parent** | 1 | 41 | 38 | 39 |
| **The last few pieces from another peer** | 13 | 41 | 43 | 9 |
| **Waiting for a parent in vain, and pulling** | 312 | 256 | 36 | 240 |
| Restoring from parity | 5 | 6 | 8 | 8 |
| The block's hash | 2 | 3 | 2 | 3 |
| The last write and two syncs | 1 | 1 | 1 | 1 |
| Total | 617 | 642 | 518 | 863 |
| Physical limit | 146 | 201 | 348 | 453 |
| Hops | 6.3 | 8.3 | 8.4 | 6.3 |

Two blocks give the first one half the weight, and that is the block in which hostile nodes are still believed. So these
tails are worse than a longer run's. But the *median* delivery at 1 % loss had 186 of repairs in its 439 too.

## What it showed

The work itself is small: signing, syncs, verifying, decoding and hashing come to between 30 and 50. The rest of the excess is round trips.

1. A node needed 98 % of all the generations that were sent on a clean network. One failed stripe is 3 %, so one hostile relay on any of a
   node's 32 paths meant a pull, and so did a few short bursts.
2. Margins shrank with the loss. At 1 % loss a burst of 32 pieces falls short one time in four, across an ocean too. Even with no loss
   some do, because small coefficients can be dependent.
3. A pull came only after 260 of patience, whatever the rate.

[Redundancy and parity](redundancy.md) removes the first two, and [patience](patience.md) shortens the third.

## Afterwards

The same table with those changes in a near-final form, congestion control, and no rate configured. The seeds differ from those above.

| Mbit/s, loss | 10,000, 0 | 1,000, 1 % | 300, 30 % |
|---|--:|--:|--:|
| Producer | Tokyo | Sydney | Sydney |
| Upload, hashing, signing and syncs | 14 | 14 | 14 |
| Waiting for commitments and the producer's uplink | 14 | 53 | 356 |
| The links' delays | 190 | 158 | 139 |
| On the wire, in shapers and in sockets | 7 | 15 | 22 |
| In relays' queues | 1 | 9 | 103 |
| Manifests, verifying and decoding | 47 | 17 | 5 |
| Repairs, from the parent or another peer | 2 | 11 | 14 |
| Waiting for a parent in vain, and pulling | 0 | 42 | 45 |
| Restoring, the block's hash and the last syncs | 11 | 17 | 11 |
| Total | 286 | 337 | 708 |

**At 300 Mbit/s and 30 % loss from Sydney, every uplink in the world is the limit.** Europe's are idle for 150 and then 75 to 95 % full of pieces until the
end, with manifests and feedback on top. Asia's also carry 15 copies of the block abroad, a quarter of what its 63 nodes can send. Only fewer bytes help there: a
generation takes 47.4 pieces where 44.3 would do, and a node is sent some of 218 generations where it needs 205.

**At 10 Gbit/s the rest is detours and CPU.** A whole block reaches a relay at once, and a generation that a continent waits for is verified in its turn behind those
that nobody waits for. Serving the workers by the size of the subtree might save half of the 47. We did not build it.

**The worst runs have a hostile first hop** with more stripes than the parity covers. In one, a first hop 90 away kept three stripes, 21 generations against 18 of parity.
No more parity was released, copies of the lost generations left the producer only after 400, and the first block took 748 where the second took 416.

## What made no difference

Three two-level sweeps of 113 to 168 runs at 400 nodes, as in [tuning](tuning.md), gave each effect to within 3 to 7. None of these moved the p99 by twice that: the cost of a hop,
the price of load, the weight of a subtree's size, the room for large subtrees, a twelfth neighbour, the order of the queue, gathering for 0.5 or 2 ms, the producer's
own redundancy, and the least price of a repair. The trees' constants were found at one rate, but they sit on a plateau. Its edge is near: with less than half the damping, the p99 rose by 30 ± 7.

Neighbours were no easier to improve. Choosing each from 15 candidates in place of 60 gives more links of middling length, and was 8 and 12 worse in a few runs.
A producer that took its nearest members whether or not they had room gained 12 ± 20 in sixteen seeds. Its [small pool](eclipse.md) is the limit: with 256 it gained 31 ± 21,
and would be easier to surround. We kept neither.

## The result

1,000 nodes, 2 % hostile, six blocks and no rate configured, with one fresh seed for each producer (1004, 1003, 1002 and 1001). Each cell is one run: the p99, and its excess
over the physical limit. The bytes are the median node's, in the worst of the four. The code had the rules of `4f5bcba`, but not that day's last changes to congestion control.

| Mbit/s | Loss | Frankfurt | Washington | Tokyo | Sydney | Received | Sent |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 300 | 0 | 480 (+119) | 473 (+131) | 491 (+128) | 493 (+137) | 1.25 | 1.27 |
| 300 | 1 % | 484 (+122) | 478 (+133) | 502 (+137) | 506 (+147) | 1.26 | 1.31 |
| 300 | 5 % | 505 (+133) | 502 (+148) | 521 (+146) | 527 (+159) | 1.28 | 1.38 |
| 300 | 30 % | 604 (+148) | 603 (+165) | 633 (+173) | **665 (+212)** | 1.30 | 1.90 |
| 1,000 | 0 | 290 (+86) | 289 (+104) | 320 (+113) | 321 (+121) | 1.31 | 1.34 |
| 1,000 | 1 % | 292 (+88) | 289 (+103) | 332 (+125) | 325 (+124) | 1.32 | 1.37 |
| 1,000 | 5 % | 302 (+94) | 300 (+111) | 336 (+126) | 343 (+139) | 1.33 | 1.43 |
| 1,000 | 30 % | 341 (+109) | 342 (+128) | 392 (+157) | **458 (+229)** | 1.34 | 1.96 |
| 10,000 | 0 | 276 (+133) | 268 (+143) | 291 (+145) | 322 (+182) | 1.28 | 1.33 |
| 10,000 | 1 % | 277 (+134) | 269 (+144) | 316 (+170) | 310 (+170) | 1.28 | 1.34 |
| 10,000 | 5 % | 279 (+135) | 274 (+149) | 338 (+192) | 320 (+179) | 1.30 | 1.42 |
| 10,000 | 30 % | 287 (+141) | 285 (+157) | **356 (+207)** | **373 (+230)** | 1.32 | 1.95 |

The aim was an excess of 200 at most, and four runs of the 48 miss it, all at 30 % loss. In the mean of the four producers a better network is always faster.
Single runs go the other way by up to 12.


The target at 3,000 nodes, with ten blocks and no rate configured, at `4bc3362`. Each row is one run with a fresh seed.

| Producer | p50 | p99 | Limit | Received | Sent | Recoded before decoding |
|---|--:|--:|--:|--:|--:|--:|
| Frankfurt | 542 | 614 | 444 | 1.31 | 1.91 | 37 % |
| Washington | 565 | 626 | 438 | 1.31 | 1.90 | 37 % |
| Tokyo | 599 | 654 | 459 | 1.30 | 1.90 | 37 % |
| São Paulo | 620 | 681 | 459 | 1.30 | 1.92 | 34 % |
| Sydney | 663 | **719** | 453 | 1.29 | 1.87 | 34 % |
| Sydney, six blocks, the code of the table above | 653 | **730** | 453 | 1.31 | 1.89 | 32 % |
| Frankfurt at 100 Mbit/s, six blocks | 1,463 | **1,570** | 1,083 | 1.32 | 1.93 | 36 % |

The aims were 700 from everywhere, and 1,500 at 100 Mbit/s. Both are missed where uplinks are full. At 100 Mbit/s the median node's bytes alone take 1,300 to send, so
there the byte budget is probably too large, and a piece should cost more than its fixed 6 ms. We have not measured that.

## A second look at the misses

Single runs with 2 % hostile nodes and six blocks, after neighbours came to be chosen by a stable matching. Each cell is the p99 and its excess. Seeds 2001 and 2003 ran the
changes up to `1fd1f47` on `3496956`. Seed 2002 ran those up to `c8091a7` on `04f9ed5`, with the rewritten congestion control. We did not repeat all 48 runs.

| Nodes | Mbit/s | Loss | Seed | Frankfurt | Washington | Tokyo | Sydney |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1,000 | 300 | 1 % | 2001 | 516 (+163) | | | **622 (+242)** |
| | 1,000 | 1 % | 2001 | 326 (+130) | | | **536 (+314)** |
| | 10,000 | 1 % | 2001 | 315 (+181) | | | **579 (+419)** |
| | 300 | 30 % | 2001 | 640 (+193) | | 649 (+188) | **846 (+372)** |
| | | | 2002 | | 633 (+197) | **723 (+261)** | **705 (+231)** |
| | 1,000 | 30 % | 2001 | 373 (+150) | | 396 (+158) | **709 (+459)** |
| | | | 2002 | | | | 429 (+179) |
| | 10,000 | 30 % | 2001 | | | **370 (+218)** | **610 (+447)** |
| | | | 2002 | | | **398 (+246)** | **398 (+235)** |
| | 100 | 30 % | 2002 | **1,596 (+510)** | | | |
| 3,000 | 300 | 30 % | 2003 | 641 (+194) | | | **715 (+241)** |

The misses remain, and these runs are worse than the 48 above. The seeds differ, but not only they: in eight paired runs from Tokyo and Sydney (300 nodes, two blocks, 1,000 Mbit/s,
30 % loss), the mean p99 was 484 at `8bf9931` and 562 at `20574cc`. We suspect the producer's neighbours, and did not bisect it.

**A remote producer often has no near neighbour.** It keeps to 64 members, of which 2.6 are in Oceania, and in the slow Sydney run that we traced no first hop was. With 128
(`69ec690`), those eight runs took 510. Five from Sydney at the target, among 500 nodes, fell from 774 to 720, and to 711 with 256. Seven sinkholes next door then cost
the first block 790 to 1,230. But one producer in eight could have five hostile first hops, where now it is one in a hundred, so we took it back. It is the largest gain that we know of.
A few slots for the nearest of the whole pool might have it without the risk.

**Parity on demand was never released on fast links.** Other neighbours had second copies before a hostile first hop timed out, and what spread from those excused it. Now, among 100
members or more, it does not. In twelve runs at 10 Gbit/s with an attacker beside the producer, a near-final form of this gained 33 on average and never lost. It cannot meet the
aim, since the producer learns of the failure 150 after it sent. In a mesh of twelve it took the bytes from 1.41 to 1.54, because the second copies arrive as well.

**Small meshes.** They have less parity now (`8860abc`): twelve nodes on clean links receive 1.25 where they had 1.29, for 3 ms, and thirty with one hostile node 1.33 to 1.34 up to 5 % loss,
for 15 to 25. At 20 % loss and 1,000 Mbit/s, with one hostile node, they still receive 1.38 to 1.41, and some seeds break `lean`. Narrower margins (`d94cbea`) brought that to 1.36, but cost 25 to 70 ms, and went.

**No gain** at 300 Mbit/s, in four to eight paired runs each: a lower least price of a repair, at relays or at the producer; a price of a piece that follows the pace, which saved 15 of 1,610 at
100 Mbit/s; sending the longest stripes first; at most four stripes for a first hop; and taking a much shorter route without damping.

## Sydney at `7b346cf`

The benchmark's seed, 904, gives a p99 of 940 ms among 3,000 nodes, where it gave 842 at `d557613`. All its blocks are slow, with a median of
764 to 895, so a hostile first hop in the first block does not explain it. Eight more seeds (905 to 910, 912 and 913) gave 736 to 801, with medians of 672 to 710.
The seed stays in the benchmark. Look first at which neighbours the matching gives that producer.
