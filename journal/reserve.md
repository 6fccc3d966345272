# The reserve: spares that are sent only when a root fails

> **Partly superseded:** what happens when a first hop is silent (see [penalties and silence](penalties.md)).

**The producer holds back further parity, and releases as much as a failed first hop's stripes would have carried.** With a withholder beside the producer, the
worst first block of six went from 1,034 to 780 ms.

All figures are simulated, with 8 MiB blocks at 300 Mbit/s and 30 % loss on the measured cities. Times are the p99
from publish to delivery, in milliseconds.

## The problem

Our benchmark's four seeds had been kind. Over fourteen fresh ones at 1,500 nodes with 2 % hostile, the first block took
647 to 737 in ten, and 747, 764, 820 and 960 in the rest. A run of ten blocks has its p99 in its worst block, so
these decide it.

We rebuilt the trees of the slow ones. In two, a hostile node was a root. That is no rare event: a producer has about
ten roots, so at 2 % one producer in five has a hostile one. A root has four or five of the 32 lanes, which is 28 to 35
generations, and there were 20 spares. The producer noticed, and gave the missing generations to other neighbours. But those lanes'
trees hang from the bad root, so each copy had to be pulled at every hop, a round trip at a time.

## The design

A spare in a *sound* lane reaches everyone unasked. So the header now names 64 spares, of which the producer
sends the usual few. When a root fails, it releases as many more as make up for that root's lanes. Nobody else has to know:
a generation that no neighbour has is simply never late. The reserve costs the producer a larger encode, and each
status about 45 bytes.

The other options, which we only argued:

| Option | Why not |
|---|---|
| Always send enough spares for one bad root | That is 17 % more bytes on every link, for one block in many. |
| At most three lanes a root | The far, random neighbours would be roots too, and every block would be slower. |
| Send the same generation again in another lane | Every node would have to learn each generation's lane. |

## When has a root failed?

One attacker beside the producer, 300 nodes, the first block, the mean of six producers. "Received" is with no attacker.

| | Withholder | Sinkhole | Teaser | No attacker | Received |
|---|--:|--:|--:|--:|--:|
| No reserve | 782 | 804 | 790 | 664 | 1.338 |
| When the root's credit is under half | 714 | 731 | | 665 | 1.349 |
| The same, and overdue 60 ms sooner | 712 | 738 | | 674 | 1.402 |
| **When its generations reach no other neighbour at all** | 700 | 729 | 699 | 664 | 1.336 (twelve seeds) |

The worst of the six with a withholder went from 1,034 to 780.

We first reused the credit that the producer already keeps, which falls when a generation is slow to reach a third of its
neighbours. That released the whole reserve in every block of some honest runs. Near neighbours are leaves and are served last, so a
busy mesh looks like a failing root, and more spares made it busier. Whether *any* other neighbour has a generation tells the two apart.

## The same mistake, on real machines

A second hostile neighbour can vouch for the first, so we still counted a credit that was nearly gone. No simulation minded. Then 1,000
nodes on busy machines [broke `lean`](machines.md), and what they received followed what the producer sent. When the whole mesh is slow, every
root's credit goes. A root that was slow for a moment also cost the whole release, since that cannot be taken back.

Now credit does not count, and nothing is released until the deal is nearly over. With 40 real nodes squeezed onto 16 cores at 20 % loss, old and new side by
side, the median node received 1.54 and 1.62 before, and 1.47 and 1.41 after. The run of 1,000 nodes then received 1.29 where it had 1.42.
It was not free: that run's p99 rose from 954 to 1,055 on other machines, and the simulated one from Sydney from 772 to 796, each in one run. Two neighbours that vouch for each other now get no reserve, only the second copies.

## What it does not do

A sinkhole that is no root can still draw a whole region's routes for one block, and the producer sees nothing wrong. It is worst when
a producer in Sydney has no neighbour nearby, because honest routes to Oceania are then far longer than [the floor](distances.md) that a
liar is held to. One such seed at 3,000 nodes took 947 for its first block, then 804 and 740. We worked through a floor that knows the
delay to the producer's roots. It would have helped that seed and not the next one that we looked at, so we did not build it.

Under outages the reserve neither helps nor hurts: with 15 or 30 % of spares sent outright, `bursty-loss` took 1,019 and 1,026, against 1,020.
