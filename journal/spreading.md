# Spreading: standing orders on balanced trees

> **Partly superseded:** the belief in distances (see [distances](distances.md)), and the margins (see [redundancy and parity](redundancy.md)).

**Routes are chosen before a block exists: each of 32 stripes has a standing tree, balanced by a price on load.** Choosing routes just in time costs round trips
that a far continent does not have. This entry calls a stripe a *lane*, and a subscription a *standing order*.

All figures here are simulated, at 300 Mbit/s and 30 % loss on the measured cities, with 8 MiB blocks
and a producer in Frankfurt unless another is named. Runs were short (1 to 4 blocks), and the p99 of
one such run moves by about 40 ms with the seed, so smaller differences mean nothing. They were taken
while the rest of the code was changing; compare only within a table.
[docs/testing.md](../docs/testing.md#benchmarks) has the figures of the finished code.

## The problem

The design that we started from orders each generation just in time: a node offers a generation as
soon as it has ordered it, and its neighbours order from whoever promises it soonest. A coarse model
gave that a p99 of 0.92 to 1.01 s, against a physical limit of 0.46 s.

Arithmetic showed where the rest goes. For a node behind a 150 ms link, the offer crosses, the order
crosses back, and only then does data cross: 0.5 s before its first piece. And the mean relay must
send as much as the producer, about 0.39 s of its uplink, so a far continent cannot finish before
0.9 s however well it is run. The same sum says that the mesh is at 100 % load while a block passes.
A relay with 1.5 times its share is 0.2 s late, and so is everyone below it.

Both costs are paid for deciding routes after the block exists. Nothing about a route depends on the
block.

## The options

Generations are dealt into 32 lanes, and an order is for a lane of one producer and stands until it is
changed. That one mechanism can be run three ways, and all three are in the code. 500 nodes, 4 blocks,
Frankfurt and Washington:

| | `--tune` | p99, ms | Received | Busiest relay sent |
|---|---|---|---|---|
| Pull only what a neighbour already has | `offers=false` | 2,084 and 1,935 | 1.40 | 6.9 and 6.5 |
| Offers start with the first header | `warm_producers=0` | 1,028 and 1,002 | 1.30 | 2.4 and 2.6 |
| **Offers run all the time** | | **700 and 765** | 1.24 | 2.1 and 2.2 |

In the second row only the first block is cold, and it sets the p99. It is the closest thing that we
built to the starting design, and it lands where the model put that. We did not build ordering by
single generations. The second row is also what happens when a producer turns up unexpected.

The roster says who produces next, so trees are kept for five producers. With a new producer for
every block (500 nodes, 8 blocks) the p99 was 774 ms, and adverts raised the bytes received from 1.24
to 1.29.

We thought about trees that serve any producer, rooted in the middle of the map. A block from Sydney
to Auckland would go by way of Europe, and the producer would have a relay's load as well as its own.

## Balancing the trees

A node picks each lane's supplier by delay, weighted by the square root of the number of nodes that
it feeds, plus a price: the time that the supplier's uplink needs for its load. Trunks take short
routes at any price, and leaves fill the gaps. At 1,000 nodes, 98 % of relays served between 24 and
36 lanes, where 32 is even.

**The first version never settled** (`299696c`, which is `v0.1.0`). Each node took a better route with
a chance that we had worked out for one lane and then applied to all 32, so every neighbour jumped at
each bargain. 500 nodes:

| Reluctance | Route changes, a node and block | p99, ms | Received |
|---|---|---|---|
| 20 | 1,529 | 931 | 1.35 |
| 100 | 50 | 874 | 1.24 |
| 400 | 37 | 859 | 1.25 |
| 1,500 | 32 | 886 | 1.27 |

Most of what was left was impatience: see [repair](repair.md). With that gone the p99 was 750.

A relay whose orders are all trunks cannot let any wait, so those count extra. That took the busiest
relay near a producer in Singapore from 2.51 blocks to 2.25. Its effect on the p99 was within the noise.

## How much to send

A burst is the missing dimensions over the delivery rate, plus a margin. We expected one good margin.
There is none: an early generation has 0.3 s in which to be topped up for nothing, and the last has no
time at all. So the margin grows from 0 to about 2 standard deviations as the time left falls below
three repairs. A shortfall on a trunk is passed down the whole tree as a second wave of tiny, wasteful
bursts, so trunks get more. 500 nodes, Frankfurt and Singapore:

| | p50, ms | p99, ms | Received | Checks a block |
|---|---|---|---|---|
| No margin for trunks | 568, 663 | 849, 818 | 1.23, 1.25 | 367, 353 |
| **1.5 for trunks** | 578, 668 | 701, 807 | 1.24, 1.27 | 313, 306 |
| 3 for trunks | 628, 726 | 809, 810 | 1.27, 1.30 | 300, 296 |
| 1.5, and at least 0.7 for all | 598, 686 | 707, 803 | 1.29, 1.31 | 290, 287 |

The producer is a trunk too, but its uplink sets everyone's pace and its roots are near, so it sends
no extra. That was worth about 15 ms of p50.

"Time left" first assumed that the world is 195 ms across (until `4339aba`). From Sydney it is not:
every burst looked urgent, 16 % of pieces were surplus, and the p99 was 963 ms. Now the producer
measures its trees and passes the figure down. That and a wider margin on long links gave 813.

The queue serves the longest way still to go first. First come, first served (`generation_step_ms=2`)
was 70 ms worse from Frankfurt and 18 ms better from Singapore. Passing on the first 20 checked
pieces of a burst without waiting for the rest gave 859 ms against 964, in one run.

## Believing a distance

This was our first answer. [It has been replaced](distances.md).

Routing on claimed distances is this design's weak spot. One node that claims to be next to the
producer draws whole trees, and honest nodes repeat its claim. At 3,000 nodes with 2 % hostile, of
which seven lied so, the first block had a p99 of 1,128 ms. Marking up a neighbour that looks best in
too many lanes gave 736, against 685 with no hostile nodes.

But an honest gateway looks best in many lanes too, and we did not notice what that cost until we
moved the producer. 300 nodes, first block; p99 from Frankfurt, Singapore and Sydney:

| | No hostile nodes | 2 % claim distance 0 and send nothing |
|---|---|---|
| No mark-ups, distances held above the direct delay | 672, 694, 741 | 1,015, 1,278, 1,329 |
| Mark-ups up to 500 ms beyond the direct delay, no floor | not run | 1,027, 1,372, 1,309 |
| Mark-ups up to 50 ms beyond the direct delay | 651, 764, 1,015 | 1,009, 1,066, 1,195 |
| Up to 35 ms beyond, and leads under 15 ms forgiven | 674, 703, 940 | 938, 1,040, 1,161 |
| **Up to 35 ms beyond, and falling only slowly** | 669, 763, 782 | 859, 1,083, 1,141 |

We guessed that the mark-ups were too large. They were oscillating: a mark-up removes the lead that
earned it, so it fell, and the lead came back, and each swing ran down the trees. The direct delay
comes from probing the producer. It replaced a floor learnt from how long headers took (`2486394`),
which could not help the first block.

The defaults are not quite that last row. Believing a neighbour in 20 lanes, not 7, had removed the honest
cost (661, 700, 730) but leaves a liar more room, so we took 12. And 35 ms is less than an honest route
exceeds the direct delay in a large mesh, so we took 80. The evidence for that is thin. At 1,500 nodes with
2 % hostile, from Frankfurt and Sydney, 35 ms gave 728 and 903, 90 ms gave 738 and 878, and 90 ms with 7 lanes
gave 796 and 955.

A liar that is modest, and lies in few lanes, is not caught by any of this before it has failed to
deliver. [Trust](trust.md) takes it from there.

## What made no difference

Over four producer cities at 500 nodes, none of these moved the mean p99 by more than 30 ms from 781:
five repair rounds in place of three, trunk margins of 0.8 or 2.5, a longer lead for manifests, a
shorter wait for top-ups, a price 1.7 times as high, or more random neighbours.

## What is left

From Frankfurt at 3,000 nodes, about 20 ms go before the first piece leaves, the producer sends for
390, and the p99 node's longest lane takes about 200. That is 610 of the 690. The rest is the unlucky
last generations on long links. Real gains now need fewer bytes through the producer's uplink, or
neighbours chosen for where the producers are.

That last sentence was wrong. The next 100 to 200 ms came from [spares](spares.md), which add bytes.
