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
