# Spares: any 205 generations of 225

> **Partly superseded:** the share of parity (see [redundancy and parity](redundancy.md)), and the small matrix (see [cheaper arithmetic](kernels.md)).

**A Reed-Solomon code across generations lets a node finish with whichever come first, so that its time is no longer the worst of 200 draws.** The *spares* of
this entry are now called parity.

All figures are simulated, with 8 MiB blocks at 300 Mbit/s on the measured cities, at 30 % loss unless
stated. Times are from publish to delivery, in milliseconds.

## The problem

With 2 % hostile nodes the p99 from Sydney was 938, against about 750 without them, in every block. We
set out to find which attack did it. We logged when each generation reached each of 2,000 nodes, and by
which path.

No one attack did. Nine in ten of the last generations were there by 700, and a node then waited another
100 to 250 for one or two stragglers. Each had its own story: a queue at a relay in Melbourne, a short
burst over an ocean, a loop through a liar. Curing one cause would only promote the next. The fault was
the rule that **a node needs every generation**, so that its time is the worst of 200 draws.

The same logs could price the cure before we built it. If a node could do without its worst *r*
generations, and each cost the producer 2 ms more:

| p99, with 2 % hostile | r = 0 | 2 | 4 | 8 | 16 | 24 |
|---|--:|--:|--:|--:|--:|--:|
| Sydney, 2,000 nodes | 917 | 846 | 793 | 762 | 743 | 733 |
| Singapore, 2,000 nodes | 935 | 844 | 775 | 719 | 682 | 679 |
| Frankfurt, 1,500 nodes | 854 | 745 | 713 | 680 | 672 | 663 |

## The design

The producer runs a Reed–Solomon code across the generations and sends the result as a few more. They
have manifests, lanes and standing orders like the rest, so relays check and mix them with no new code.
A node that has as many as the block has sources works out the others, and can then serve them too.

Three things needed thought.

**Manifests.** A stored block needs every source's signed manifest, or it cannot be served later, and a
lane that fails loses its manifests too. We could have pulled them separately, or stored blocks with
holes. Instead a source generation has 31 pieces and a spare 32, and the extra piece has room for the
manifest. The code restores both together, and storage and catch-up did not change.

**False spares.** A producer could sign spares that restore the right bytes under a manifest that says
otherwise. An honest node would then serve pieces that fail the check, and be cut off. So restored
generations are checked against their manifests first, which takes 0.1 to 0.5 ms. If they fail, the node
waits for the sources.

**The time to restore** is on everyone's critical path. `reed-solomon-simd` decodes 8 MiB in 8.3 ms,
however little is missing, but encodes it in 2.1. So we encode with the missing generations as zeros, and
apply a small matrix to the difference: 2.1 ms for one missing and 2.9 for fifteen (one machine).
`reed-solomon-erasure` took 6.0 ms for ten, and stops at 256 generations. [Forney's formula](kernels.md) has since replaced the matrix.

A code over single pieces would let partial generations count too, and do away with margins. It needs a
dense solve of some 300 unknowns in the large field, which we put at 75 ms, and did not build.

## What it gave

The first version, at 1,000 nodes with 2 % hostile, from Frankfurt, Singapore, Washington and Sydney:

| Spares | p99 | Received |
|---|---|--:|
| None | 707, 978, 754, 863 | 1.28 |
| 4 % | 658, 778, 639, 797 | 1.31 |
| 8 % | 657, 783, 636, 759 | 1.32 |
| 12 % | 684, 785, 651, 780 | 1.32 |

We took the flat end of that table for a law of nature. It was a bug: the producer stopped committing
once its sources were done, and sent only about eight spares whatever it had promised. With that fixed,
[three sweeps](tuning.md) each found some 20 ms for every 3 % more bytes, up to the 12 % that we tried.
Small meshes gain most. At 16 nodes and 20 % loss the p99 was 850 with none, 647 with 5 % and 620 with 9 %.

## What it costs

Nearly every node receives nearly every spare, because they are on their way before it knows that it can
do without. A flat 8 % **broke `lean`**: 1.41 to 1.45 at 8 to 40 simulated nodes, and 1.42 on 30 real
machines. So the share follows the loss that the producer measures: 2 % on clean links, 6 % at 20 % and
11 % from 30 %. Margins shrink below 30 % too, and a block's first 16 generations get no spares. That is
plainly shaped by where the promises lie, with bytes judged at 20 % loss and time at 30 %. The worst of 48
small runs at 20 % then received 1.35.

At 30 % loss the median node now sends 2.0 times the block, where it sent 1.87 and we wanted 1.9. We took
the time over the bytes. [The benchmarks](benchmarks.md) show what fewer spares would give.

## Two ideas that lost

**Spares only for those who need them** (`07031e4`, removed in `2d0460e`). A node near the producer is
not in the p99, so it could withdraw its orders for spares unless something stalled. That saved 2.4 % of
the bytes from Frankfurt and none from Sydney, and took the p99 from 650 to 723 (2,000 nodes, 2 % hostile).
Without spares, near nodes *were* the p99.

**An endgame** (`ffd2ac8`, removed in `bbea3fd`). Once a block is overdue, take whichever generations near
neighbours have. Over six producers it gained 9 ms for 3 % more bytes, which is less than half of what
the same bytes buy as spares.

## What is left

A node's time is now the producer's 405 ms, plus its *mean* lane, plus 50 to 85 of queues. On a large far
continent, such as Europe from Sydney, the uplinks are the limit: they are idle until 200 ms, and then each
has 450 ms of sending to do. Only fewer bytes will help there. We have since [packed the pieces and halved the spares](bytes.md),
with [a reserve](reserve.md) behind them.
