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

## The shared ocean

**Two European nodes believed in 1,720 Mbit/s on a line of 1,000.** A train's queue is measured against the one that its link showed before. All nodes search at once, so links across the ocean had a queue from other nodes' trains.
We infer that this had drained and cancelled the train's own: five links showed none at 1,980 Mbit/s, and the rate counted as proven. None of 160 nodes without an ocean did the same.
The two nodes later overflowed their own uplinks, and said so. Their receivers then undid every cut of those paths, although the ocean had caused the cuts.

**Now a train proves no rate while another queue drains,** so the next train corrects it.
A second cure was built too: if a quorum of links had no queue before a train and all of those show one, the others cannot vouch for it. It needs more code, and one is enough.
[Its patch](../prototypes/unmasked-trains.patch) is against `dee6fd00`, and these figures are for that patch alone.

| `a_shared_ocean_path_is_not_flooded` | The ocean dropped after the first block, % | Received, in blocks |
|---|---|---|
| Seed 1 | 15.7 → 0.4 | 1.46 → 1.26 |
| Seed 2 | 20.5 → 0.0 | 1.38 → 1.35 |
| Seed 7 | 0.0 → 1.4 | 1.27 → 1.31 |

The other nine seeds of twelve give the same figures as before. Seed 12 still breaks `lean`, at 1.402, with no such rate.
