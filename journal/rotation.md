# A new producer for every block

**A producer whose turn is known gets trees of its own, and any other borrows those of the nearest hub.** Five blocks of 8 MiB from unexpected producers took
742 ms, where they had taken 1,205.

Figures are simulated on the measured cities, with no rate configured, unless they say otherwise. Times are the p99 in milliseconds, and
*excess* is that less the physical limit. *Fast* links are 1,000 Mbit/s with 1 % loss, and *lossy* ones 300 Mbit/s with 20 %.

## The problem

Most chains publish about 1 MiB every 250 ms, each block from another producer. At `b20fbf1` that took 550 to 620 more than the limit, and twice the bytes.
We measured again at `8bf9931`, and found two problems, neither the one that we expected.

- **Producers that take turns** were already quick: an excess of 107 and 159 among 1,000 nodes. But nodes received 1.47 and 1.54 times the block. Forests went
  on trading adverts for 5 s after their only block. And one that was unfinished when its block came made a node advertise *all* its forests every 3 ms.
- **Producers that nobody expected** had an excess of 575 and 669 among 300 nodes, and 2.99 and 2.72 times the bytes. Each block built its trees on the way.

One producer with settled trees has an excess of 87 to 153 at this size of block, so that is the floor.

## Borrowing trees

A producer with no forest names the nearest one that stands, its *hub's*. It sends each generation to its own parent, and a node that gets a generation
unasked does the same, up to the root. Every node on the way serves its subscribers as usual, so all are reached. It takes one field in the header and no new frame.

We first meant this to replace trees for each producer, with six standing hubs for all small blocks. But where the turns are known,
a forest that is one second old beats a borrowed one that has settled: 264 against 300, and 353 against 379, among 300 nodes. So there is no list of hubs. With no
schedule the first five producers count as expected anyway, and theirs are the forests that others borrow.

| 300 nodes, lossy links, one seed | p99 |
|---|--:|
| Six hubs | 379 |
| Three | 370 |
| Sixteen | 424 |
| Six, climbing by the shortest offer and not by the parent | 371 |
| Six, and three generations of parity in place of one | 358 |

Choosing the hub by the climb *plus* the delay of its trees looked right, and took 461 in one seed where a choice weighted to the climb took 365. The delay is
also the hub's own word. So the nearest is taken.

Large blocks borrow too. Five of 8 MiB from five strangers, at 30 % loss among 300 nodes, took 742 and 1.35 times the bytes, where they had taken 1,205 and 1.77.

## Fewer adverts, and more parity

A forest whose turn is over lies dormant, the adverts for one neighbour share a datagram, and a formed forest that is not next is reviewed four times a second.
A new forest takes its first hops' rates from the other forests, so that it does not move them as their adverts trickle in.

The bytes go to parity, where each generation was worth about 20 ms. What a mesh spends between blocks comes out of the same budget, so the parity follows their interval.
With 1 MiB every 2 s from twelve producers, 40 nodes now receive 1.33 to 1.39, where 1.48 to 1.52 broke `lean`. Among 100 it is 1.39, and one seed of four still broke it.

| 200 nodes, lossy links, three seeds | p99 | Received |
|---|--:|--:|
| As above | 332 | 1.37 |
| At most one advert in 90 ms | 344 | 1.36 |
| Answering adverts within 3 ms in every unfinished forest | 375 | 1.43 |

## Hostile nodes

A verdict takes 800 ms, and three more blocks leave meanwhile. Together they had a sinkhole replaced, and it moved on to a node that did not know it, for ever.
Now withholding is charged, and penalties decay, only once in 1.4 s, so it stays as a harmless suspect. A new forest also ignores suspects, whose offers
come first because they wait for no route. Among 200 nodes with 2 % hostile, the median block went from 449 to 383, and the worst hardly moved: 545 to 516.

The worst blocks have a hostile first hop, and a producer that publishes once cannot learn. A hostile *hub* can likewise spoil its own forest, and
leave the blocks that borrow it to be pulled. The lab has no such attacker yet, and producers do not remember a bad hub.

## The result

1,000 nodes, `scenarios/regression/fast-rotation.toml` and `surprise-rotation.toml`. Each row is one run with a fresh seed. *Final* is the changes up to `c8091a7`
on `04f9ed5`, with 30 blocks. *Earlier* is those up to `1fd1f47` on `3496956`, before congestion control was rewritten, with 40 blocks, or 24 with hostile nodes.

| Producers | Links | Code | Seed | p50 | p99 | Excess | Received |
|---|---|---|--:|--:|--:|--:|--:|
| In turn | fast | final | 2003 | 119 | 244 | 94 | 1.37 |
| | | earlier | 2001 | 138 | 252 | 107 | 1.36 |
| | | earlier | 2002 | 136 | 272 | 113 | 1.37 |
| | lossy | final | 2003 | 187 | 344 | 167 | 1.35 |
| | | earlier | 2001 | 204 | 336 | 165 | 1.35 |
| | | earlier | 2002 | 204 | 354 | 169 | 1.35 |
| | lossy, 2 % hostile | earlier | 2001 | 223 | 389 | **216** | 1.40 |
| Unexpected | fast | final | 2001 | 150 | 279 | 131 | 1.32 |
| | | final | 2002 | 155 | 292 | 131 | 1.33 |
| | lossy | final | 2001 | 226 | 378 | **203** | 1.35 |
| | | final | 2002 | 234 | 488 | **301** | 1.35 |

In the last run the median block took 316, and we did not trace the slow ones. In those that we traced, the producer was far from every hub, and the climb alone took up to 200.

With 16 real processes on one busy machine, and unexpected producers at 20 % loss, the p99 fell from 810 to 507 and the bytes from 1.92 to 1.24, in one run of each.
