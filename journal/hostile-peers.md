# Hostile peers

> **Partly superseded:** the defence against far-future heights (see [the position](position.md)).

**A hostile peer is a wrapper in the lab that edits a real mesh's frames, so the node ships no switch for an attack.** Valid traffic and unverifiable claims did
the harm, and bad pieces did not.

An attack only tests something if it is as good as a real one, and a switch for it must not ship in the node.

## A wrapper around the real mesh

A lab peer runs an ordinary `Mesh` and edits the frames between it and the link. So it has real routes, ranks and
pieces to lie with, and keeps up with the protocol as that changes. A kind is a few small tactics in a row: a
`sinkhole` is false adverts, false ranks and withholding. Only the `dialler` needed its own link endpoint, because
a mesh will not hold more than 12 links.

Its testimony does not come from its mesh. It keeps the pieces as they arrived and checks them itself once the block
has passed, so a fault in the mesh's use of the check would not hide an invalid piece.

## What the attacks found

All simulated, one seed each, p50 / p99 in milliseconds. With one attacker beside the producer among 40 nodes, the
first mesh gave 604 / 818 with no attack, and:

| Kind | First mesh | Why | Afterwards |
|---|---|---|---|
| `slow` | 958 / 1,511 | Others had a piece or two, so the producer never dealt the generation again. | 581 / 771 |
| `dialler` | 1,035 / 1,438 | It stayed a root without ever ordering a lane. | 572 / 713 |
| `glutton` | 976 / 1,340 | It took the producer's uplink. | 581 / 860 |
| `sinkhole` | 755 / 1,243 | Its distances were believed. | 579 / 750 |
| `header-flooder` | never | 128 far-future headers filled the window. | 562 / 704 |

The mesh was tuned in other ways meanwhile, and with no attack went to 559 / 707. The bad pieces that the design is
built around were never the trouble. What hurt was valid traffic and unverifiable claims.

A header's age is one such claim, and it is passed on. Five `age-liar`s among 200 nodes, one beside the producer, took
604 / 763 to 745 / 1,055. Believing no age above 200 ms brought that to 629 / 768, and changed nothing in the run
without them.

## Far-future heights

We had counted the window in blocks, so that one far-future height moves nothing. A window's worth of them moves
everything. Heights beyond a leap of 2^32 now get a quarter of the window, as long as some producer has not leapt.
That alone left a p99 of 2,228 ms among 20 nodes, because the false blocks pushed the live one out of memory. Now the
producer with the most blocks in memory is the one that makes room.

This stops the far future and no more. A producer that signs its next 128 turns (`runaway`) does the same harm
with no leap. We thought of refusing headers that run too far ahead of the other producers, but a producer that lags
on purpose could then stall the honest ones, and a dead one would look the same. The sound cure is a floor for each
producer, in the catalogue and in the store's log: see [the window](window.md).

## A demonstration that flattered

With the check switched off, six polluters among 300 nodes at first did only local harm: the median delivery took
717 ms. The simulator's hollow suite refused to decode inconsistent rows, which is a check of its own. The real codec
cannot, since nearly every field element stands for some bytes. With a hollow decode that returns noise, 63 % of
deliveries are late over three seeds, and that same seed is still the mildest, at 42 %.

## The attackers that spend, on fresh seeds

Simulated, seeds 34001 to 34020, each against the same run with observers in the attackers' seats. The files are those of `scenarios/attacks/`. `beggar` had 20 nodes and 4 blocks, `jammer` 4 blocks,
and `lodger` 3 blocks of 1.4 MB. The flatteners had real cryptography. This was before nodes polled each other for readiness. **No promise broke in any of the 320 runs.**

| Scenario | Median p99, ms | Without | Highest p99 | Median ratio | Highest | Seeds over 1.25 |
|---|--:|--:|--:|--:|--:|--:|
| `beggar`, two beside the producer | 711 | 655 | 772 | 1.10 | 1.16 | 0 |
| `lodger` | 322 | 324 | 396 | 0.99 | 1.16 | 0 |
| `notary` | 387 | 405 | 502 | 1.03 | 1.22 | 0 |
| `jammer` | 682 | 632 | 886 | 1.04 | 1.26 | 1 |
| `clogger` | 452 | 381 | 602 | 1.09 | 1.46 | 2 |
| `flattener-in-catch-up` | 533 | 448 | 654 | 1.17 | 1.43 | 8 |
| `chaos-three` | 844 | 631 | 1,036 | 1.37 | 1.52 | 18 |
| `flattener` | 605 | 396 | 675 | 1.47 | 1.88 | 15 |

We wanted the p99 within a quarter of the run without the attack. The first three meet that on every seed, the next three on the median seed, and [the last two do not](bugs/attackers-cost-over-a-quarter.md).
A flattener costs about 200 ms. By reading, its rows show only when a decode fails, and honest relays pass them on, so nobody is blamed and every block pays. In `chaos-three` a fifth of the nodes are hostile.
The fifth edition of the fault mixes has all of these but `chaos` and `notary`.

Three or four gluttons with an honest node down were said to break `on-time` among 12 nodes. They did not in 27 runs, with the gluttons beside the producer or anywhere, the node down from the start or from the first
block on, and blocks of 8 MiB or 200 kB. The highest p99 was 905 ms. Four gluttons and a node down do leave too few witnesses to confirm every block.
