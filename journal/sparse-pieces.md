# Sparse pieces, patient leaves and the compact format

**A header now names its block's format, and format 2 takes 6 % off a relay's datagrams. With the cheaper kernels, it takes a fifth off its CPU.** Alone it gains little time on crowded machines.
Producers use it, and every node reads both. It was measured behind the switch `format`, and `--tune format=1` still plays the old one. [The protocol](../docs/protocol.md) has the layout.

## The problem

A piece of format 1 has room for 32 coefficients of 16 bits, because each relay's dense mixture widens them. That room costs payload, the mixing costs a product for each row,
and a receiver of mixtures must verify each run and solve a dense system. [At full size](where-the-time-goes.md) the time goes to waiting for a core, so all of that is time.

## What changed

- **Rings.** A node that has decoded opens with one sum or difference of two source pieces for each step of a random cycle. The signs make the 32 independent.
  Each lost pair leaves one unknown, and the others follow by an addition each.
- **Stairs.** Below full rank a relay sends its newest row, plus or minus one earlier row if the result fits. Stairs with different last rows are independent, so none is wasted.
- **Coefficients of 3 bits** suffice for both, and take 12 bytes.
- **A short head.** With it, a piece carries 45 elements for 42 at an MTU of 1,500 on IPv4.
- **Patient leaves.** A subscriber with nobody behind it gets nothing until its parent has decoded, and then one whole run.
- **An unknown format** is declined, counts against nobody, and raises an alert. So a later format needs no flag day.

## What it measured

Simulated: 100 nodes, 8 MiB, 30 % loss, three seeds. *Patient* is the largest subtree that waits for a whole run. *Mixed* pieces came from a parent that had not decoded.

| Format | Patient | A relay's datagrams | Mixed | Runs verified | p99, ms |
|---|--:|--:|--:|--:|--:|
| 1 | | 20,845 | | 653 | 678 |
| 2 | 0 | 19,552 | 27 % | 623 | 687 |
| 2 | **1** | 19,584 | 13 % | 566 | 683 |
| 2 | 3 | 19,646 | 6.4 % | 548 | 686 |
| 2 | all | 19,659 | 0.2 % | 531 | 688 |

We took 1. Larger values gain little more, and give up recoding where trees are deep, which 100 nodes do not show. With 61 nodes on simulated shared machines, the p50 fell from 1,028 to 977 ms.
The simulator's costs were not refitted to the new arithmetic.

Real: 40 nodes as processes on one quiet machine with AVX2, three runs each in turns. The second build, `4157bf65` with the switch, also has the cheaper kernels.

| | A relay's CPU for a block, ms | p99, ms |
|---|---|---|
| `3d75794a` | 300, 278, 315 | 770, 716, 794 |
| Format 2 | 244, 241, 236 | 698, 710, 679 |

On 24 real machines, the format alone gave a p50 of 1,096 and 1,035 ms, against 1,109 and 1,107 for 0.5.0. One of its two runs broke `cut-off`, by 12 ms. [With the other switches](crowded-waste.md) it gave 0.88 of 0.5.0's p50.

## What it costs, and what is left

- **A narrow path.** Where one link's MTU is under the roster's, every piece is fragmented, since none is small. In the mesh's harness at 30 % loss, such a node received 1.32 to 1.36 blocks for 1.16, and took 222 to 245 ms for 221.
- The short head first held only heights below 2²⁰. [It now serves any](height-marks.md).
- **Partial rings from three senders may not span a generation,** where as many dense mixtures would. Requests are therefore answered with denser combinations.
- **A producer's entry has 45 generators.** An older entry works, with pieces of 42.

## What we got wrong

- A stream's anchor did not cover the format at first, so a manifest could be read under the wrong one and an honest relay be cut off. [A second reading](second-reading-0.6.md) found it.
- A header must name exactly as many generators as its width. That check silently disarmed the lab's lodgers, whose generators had one byte. Seven tests noticed, and the lodgers now fill theirs up.
