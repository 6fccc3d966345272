# What cheap leaves can gain at most

**Leaves that check nothing at all save about 7 % of a node's CPU, and no time that we can tell from noise.** So a sound design was not built yet.
The kernel's work for each datagram is over a third of a node's CPU, and the vector arithmetic a seventh.

## The questions for 24 machines

1. Does [the compact format](sparse-pieces.md) turn into time on crowded machines, against 0.5.0 in turns?
2. A leaf that accepts a generation by a signed hash skips the curve. What could that gain at most, alone, with wide trees, and with the generations of 20 that the limit on bad pieces asks for?

One machine cannot say: over half of the work on the stand-in is the tunnel's, for each datagram, and generations of 20 trade arithmetic for datagrams.
137 nodes on 24 machines is the smallest shape that [shows the same cause](where-the-time-goes.md#cheaper-stand-ins) as 3,000.

## The bound

[The patch](../prototypes/free-leaves.patch), against `fdf0b6fd`, is **unsound on purpose**. A generation that no peer requests is never checked, its commitments are never decompressed, and it pays only for a hash.
*Wide* charges a parent that has few children in a stripe, so that more nodes are leaves.

Real: 137 nodes on 24 machines, 8 MiB, 30 % loss, AVX2, no hostile node, in turns. The first two figures of a cell are from one set of machines, and the third from another. The host took 6 to 17 % of the cores.

| Format 2 with | p50, ms | A relay's CPU, ms | Datagrams, first set; second |
|---|---|---|---|
| nothing more | 965, 949; 802 | 314, 303; 251 | 19,521; 19,707 |
| free leaves | 1,018, 931; 815 | 310, 270; 233 | 19,339 in the second |
| and wide trees | 960, 993 | 285, 297 | |
| and generations of 20 | 1,055, 1,014; 750 | 317, 313; 220 | 21,366; 20,078 |

The last run had the quietest host, at 6 % against 13 %, so its 750 ms is no gain that we can claim. Generations of 20 cost 2 to 9 % more datagrams.

## Where a node's CPU goes

A real profile of 322 ms a block had about 120 in the kernel: 46 in sending, 18 in receiving and 38 in scheduling. Vector arithmetic took 45. The rest is spread thinly over code that runs with cold caches.

## What follows

- Fewer datagrams, fewer wake-ups and [less waste](crowded-waste.md) are worth more than cheaper checks.
- A sound design has a further cost that the bound hides: a node that has accepted a chunk by its hash may hold a block whose commitments are false, and so cannot serve it.
- Two or three runs cannot resolve 5 %. Full size has deeper trees and busier machines, and may give another answer.
