# What the seeds of reports and strides showed

Turning on `reports` and `strides` reshuffled the simulator's seeds. All figures are simulated.

## Turncoats

**A turncoat that its fellows had starved in their first strike was convicted only by some of its neighbours. The others then took it as a parent, because they were leaving the turncoats that they had convicted.**
On seed 1 a node in Seoul left two convicts, and had a turncoat in Washington as its parent in block 8. It and two nodes in Tokyo took 277 to 287 ms, where block 3 had taken 222.
Of the six other seeds of twelve that failed, five also had a turncoat that some node first struck in that block.

The ledger already made a neighbour dear that had never served, but a turncoat serves three blocks in four. Now service counts only in the last block that some sender kept back.
A neighbour that sent nothing of it is *unproven* until no suspect is left: it costs 100 ms, and loses its stripes to a better offer without damping.
That holds for blocks of 12 to 64 generations that leave their producer within 30 ms. Any run without a strike for such a block is unchanged.

| Blocks of 1.4 MB, seeds 1 to 12 | Mean p99 of block 8, ms | Over 1.25 times block 3 | Mean p99 of blocks 5 to 7 |
|---|--:|--:|--:|
| Before | 285 | 7 | 257 |
| The price alone | 251 | 3 | 257 |
| **And no damping** | 218 | 3 | 251 |
| And a proof that outlasts later strikes | 218 | 3 | 251 |

Blocks of 1.51 MB, on seeds 1 to 8, went from 247 to 231 ms. We did not trace the three seeds that still fail, so [the bug](bugs/withholders-stay-in-small-forests.md) stays open.
