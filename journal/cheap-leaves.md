# Cheap leaves: built, measured and not taken

**A sound design in which leaves accept generations by a signed hash gains neither time nor CPU on real machines.** So it stays [a patch](../prototypes/hashed-leaves.patch), against `f071de27`.
We had guessed that the curve is a third of a pure leaf's CPU. Since [the compact format](sparse-pieces.md) and the cheaper kernels it is a twelfth, and generations of 20 cost about what skipping it saves.

## The problem

[At full size](where-the-time-goes.md) the p99 is set by slow machines that relay next to nothing. A node that passes nothing of a generation on needs the curve only to find out who lied.
[An unsound bound](#the-bound-that-came-first) had saved 7 % of the mean relay's CPU, but a pure leaf might gain more.

The question for 24 machines: does the sound design turn into time, alone or with wide trees? One machine cannot say, since over half of the stand-in's work is its tunnel's, and the design trades arithmetic for datagrams.

## The design

`RHIZOME_PREVIEW=leaves` makes a producer use format 3 for whole blocks of 2 to 64 MiB.

- **A generation has at most 20 pieces,** since a failed solve has examined them all. Its manifest ends in 16 bytes of its hash. A forger needs a second preimage, and a collision serves only the producer, which can sign a false hash anyway.
- **Pieces that no peer waits for are held,** and solved for unverified at full rank. If the hash matches, the commitments are never decompressed. Restored generations go by their hashes too.
- **The hash only accepts.** A solve is a batch of its senders. If it fails, the same job takes the same pieces to the curve, which alone blames.
- **A short run gets the curve after 75 ms,** or 35 ms after its sender's 20th held piece. Until then its repair may still complete it.
- **A chunk is *audited* on the curve before any piece is made of it,** also when it comes from the disk. A node that is asked for a receipt audits the whole block first, after the delivery.
- **Two manifests of one stripe share a datagram.** They are siblings in a group of 64, and so share the signature and the path.
- **A relay prices a repair at 20/32 of the usual,** since it holds up a smaller generation. A leaf's thin burst has a price of 3 for 1, since a run that stays short costs the curve.
- **`wide`** is a second switch. An offer carries two bits of reluctance, and a child adds up to 150 ms to a parent that has few other children in the stripe.

| A producer signs | Then |
|---|---|
| False hashes | A solve fails, and its pieces pass the curve. Nobody is blamed, the node stops trusting that block's hashes, and the block arrives. |
| False commitments | Relays cut off whoever sends the true bytes. A leaf accepts those by their hash, fails its audit, and then neither sends nor vouches for them. |
| Commitments that are no points | The first batch ends the attempt, or the audit fails. |

The patch has three new attackers: `short-polluter`, `false-hashes` and `false-commitments`. With those and eight older ones, every promise held at real arithmetic among 12 simulated nodes, on one seed each. The long fault tests were not run with the switch.

**Two holes remain, and both need a hostile producer.** A leaf with false commitments has delivered the right bytes and cannot serve them, against `catch-up` and `by-hash`. A stand-in's header could cure the second.
And an accomplice whose pieces fit the hash and fail the curve is never cut off by a leaf.

## On real machines

137 nodes on 24 machines, 4 of them hostile, 12 blocks of 8 MiB, 30 % loss, AVX2, in turns. Every run broke `on-time` and `recovers`, since the machines were slow.
64 of these nodes are witnesses, against 2 % at full size. So the runs of format 3 have `LEAVES_NO_PROOF=1`, which unsoundly skips the audit before a receipt.

| | p50, ms | p99, ms | A relay's CPU, ms | Its datagrams | Mixed before decoding | Taken by the host |
|---|---|---|---|---|--:|---|
| Format 2 | 1,178; 1,069 | 1,792; 1,634 | 368; 348 | 22,074; 20,817 | 11 % | 17; 13 % |
| Format 3 | 1,147; 1,147 | 1,541; 1,617 | 369; 360 | 21,070; 21,005 | 8 % | 13; 14 % |
| and wide | 1,189; 1,041 | 1,685; 1,556 | 375; 345 | 21,664; 21,210 | 6 % | 17; 9 % |

The times follow the host's share. Format 3's p99 is lower in both pairs, but by 17 ms where the host took about as much. Two runs cannot resolve 5 %.

## Why a leaf gains so little

Real, on four cores of an overloaded machine, with AVX2 and no proofs. Each figure is ms of CPU for a block, from format 2 to format 3, in turns. A *pure leaf* has an uplink of 8 Mbit/s.

| | A pure leaf | A relay |
|---|---|---|
| 13 nodes | 167 → 159; 178 → 197; 197 → 190 | 193 → 191; 196 → 216; 205 → 216 |
| 7 nodes | 172 → 170; 205 → 198; 179 → 192 | 219 → 237; 247 → 269; 233 → 265 |
| A producer's only neighbour | 122 → 112; 123 → 123; 132 → 118 | |

That last node received 7 to 9 % more datagrams, and had the block 20 to 50 ms later. A first hop gets a wide margin, which is dearer in a small generation.

One profile of each format among the 13 gave the three packet threads with the least cipher work 184 and 179 ms. **The curve had 15 of those in format 2, and 10 in format 3.** The kernel had 44 and the vector arithmetic 29, in both.
We infer that what is left of the curve is mostly for short runs and for chunks that others pull. So even a perfect design has about 12 ms to gain, after the hashes. On the stand-in, 600 datagrams cost that much.

## Simulated

AVX2's costs, 30 % loss, 2 % hostile, three blocks. The simulator charges solves, hashes, late decompression and audits, at format 2's prices, which were not refitted to 20 pieces. A block has 312 source generations.

| | Datagrams | Blocks received | p50 | p99 | CPU, ms | Accepted by hash | Audited | Mixed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **100 nodes, three seeds,** format 2 | 18,568 | 1.227 | 608 | 681 | 169 | | | 14 % |
| and wide | 18,622 | 1.223 | 619 | 680 | 167 | | | 9 % |
| Format 3 | 18,918 | 1.245 | 614 | 692 | 173 | 181 | 128 | 10 % |
| with no proofs | 18,871 | 1.243 | 615 | 693 | 160 | 181 | 12 | 10 % |
| and wide | 18,973 | 1.241 | 620 | 697 | 154 | 226 | 16 | 6 % |
| **The stand-in, three seeds,** format 2 | 18,313 | 1.211 | 1,004 | 1,175 | 177 | | | 16 % |
| Format 3 | 18,577 | 1.228 | 1,010 | 1,196 | 180 | 169 | 106 | 12 % |
| with no proofs | 18,510 | 1.228 | 1,007 | 1,187 | 172 | 169 | 24 | 13 % |
| and wide | 18,727 | 1.229 | 1,008 | 1,178 | 168 | 212 | 30 | 8 % |
| **300 nodes, one seed,** format 2 | 18,442 | 1.212 | 575 | 678 | 172 | | | 17 % |
| Format 3 with no proofs | 18,730 | 1.230 | 578 | 673 | 166 | 160 | | 14 % |
| and wide | 18,725 | 1.227 | 586 | 679 | 157 | 211 | | 8 % |

| From format 2 to format 3 with no proofs, 100 nodes, two seeds | Datagrams | p99, ms | CPU, ms |
|---|---|---|---|
| No loss | 14,958 → 14,930 | 547 → 539 | 146 → 132 |
| Loss in bursts | 18,821 → 19,136 | 885 → 876 | 182 → 184 |
| Relays die | 18,981 → 19,379 | 746 → 760 | 173 → 165 |
| A tenth hostile | 20,382 → 20,940 | 789 → 788 | 187 → 185 |

Only on clean links is the saving free.

## Winning the datagrams back

Simulated, two seeds, where format 2 has 18,717. Counts of pieces and manifests are those that the mean node sends.

| Step | Datagrams | Notes |
|---|--:|---|
| Generations of 20, with paired manifests | 19,272 to 19,282 | 358 manifests, against 357 in format 2. Unpaired they would be about 570 (calculated). |
| Thin bursts at a price of 3 | 19,240 to 19,282 | An eighth fewer runs go to the curve. Kept. |
| At a price of 5 | 19,410 | |
| At a price of 1, with feedback at once on a short run from a near parent | 19,426 | 125 more frames, for 30 fewer runs on the curve. |
| A price of 3, and relays' repairs at 0.6 of the price | 19,052 | 195 pieces fewer, and 3 ms more at p99. Kept. **Format 2 was not tried at that price.** |
| That with a thin price of 2, and holding runs for 90 ms | 18,972 | 6 ms more at p99, and too near the 100 ms. |

Most of the rest is the margin for loss, which grows with the root of the number of generations.

We did not build these:

- **No manifests for leaves.** Hashes in bulk would spare a pure leaf about 250 of its 8,000 datagrams (calculated). But it needs commitments for each short run, each pull and each stored block that it serves.
  To compute them anew would take about 1 ms a generation, or about ten checks (calculated).
- **Shorter coefficients.** They free 4 bytes, and an element takes 32. The patch spends them on a fourth bit.
- **One mixture for all patient children.** Mixing is about 7 ms of a relay's CPU by the simulator's costs, and none of a leaf's.
- **Commitments ahead of the block.** With its trapdoor, a producer can fit any piece to a commitment that it sent while the mesh was idle. That takes manifests out of the burst, for one of a piece's 45 elements.

## The bound that came first

[That patch](../prototypes/free-leaves.patch), against `fdf0b6fd`, is **unsound on purpose**. A generation that no peer requests is never checked, and pays only for a hash.

Real: 137 nodes on 24 machines, 8 MiB, 30 % loss, AVX2, no hostile node, in turns. The first two figures of a cell are from one set of machines, and the third from another. The host took 6 to 17 % of the cores.

| Format 2 with | p50, ms | A relay's CPU, ms | Datagrams, first set; second |
|---|---|---|---|
| nothing more | 965, 949; 802 | 314, 303; 251 | 19,521; 19,707 |
| free leaves | 1,018, 931; 815 | 310, 270; 233 | 19,339 in the second |
| and wide trees | 960, 993 | 285, 297 | |
| and generations of 20 | 1,055, 1,014; 750 | 317, 313; 220 | 21,366; 20,078 |

The last run had the quietest host, at 6 % against 13 %, so its 750 ms is no gain that we can claim.

## Where a node's CPU goes

A real profile of 322 ms a block had about 120 in the kernel: 46 in sending, 18 in receiving and 38 in scheduling. Vector arithmetic took 45. The rest is spread thinly over code that runs with cold caches.

Fewer datagrams, fewer wake-ups and [less waste](crowded-waste.md) are worth more than cheaper checks. The patch is worth another look only where datagrams are cheap, links are clean and the curve is dear, as with the portable kernel.
