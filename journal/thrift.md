# Thrift: declining what would come too late

**A node now declines the generations that would come after it has enough, and a leaf with time to spare gets thin bursts. That saves 400 to 830 of a relay's datagrams for a block of 8 MiB.**
The p99 moves by less than its noise, except perhaps at 30 % loss, where it is 8 ± 5 ms later. The p50 is up to 9 ms later. Both rules were measured behind the switch `thrift`, and are now the only path.

**A fifth of the generations count as pulled on crowded machines, and that is nearly harmless.** Manifests and feedback got no cheaper: all that we tried moved the waste elsewhere.

Figures are simulated without payloads unless marked: 100 nodes on the measured map, 2 % hostile, three blocks, paired seeds. *Datagrams* are those that the median relay sends and receives for a block.
*Crowded* is three relays on two cores, at 18 µs a datagram.

## The result

Both sides have the compact format. These are four seeds that no rule was chosen on, though an earlier rule was dropped after its clean runs on them.

| | Datagrams | Blocks received | p50, ms | p99, ms | The worst seed's p99 |
|---|---|---|---|---|--:|
| 30 % loss | 19,606 → 18,943 | 1.270 → 1.232 | 628 → 632 | 699 → 708 | +23 |
| Crowded | 19,031 → 18,493 | 1.222 → 1.188 | 1,105 → 1,106 | 1,297 → 1,289 | +22 |
| No loss | 16,101 → 15,272 | 1.252 → 1.183 | 451 → 450 | 537 → 540 | +23 |
| 20 % in bursts | 19,746 → 19,344 | 1.317 → 1.283 | 708 → 716 | 911 → 914 | +26 |
| Five relays die | 20,230 → 19,777 | 1.288 → 1.254 | 641 → 643 | 753 → 755 | +31 |
| A tenth hostile | 21,782 → 21,228 | 1.337 → 1.297 | 654 → 661 | 765 → 768 | +9 |
| The fast leader, 60 nodes and 12 blocks | 9,411 → 9,235 | 1.385 → 1.370 | 208 → 217 | 535 → 520 | +2 |
| 30 % loss, 300 nodes, one other seed | 19,921 → 19,139 | 1.263 → 1.209 | 571 → 572 | 662 → 660 | |

**The aim of 18,500 among 300 is missed:** with the switch `quiet` too, that seed has 18,685, at 1.218 blocks and 662 ms.
No run of these broke a promise. The simulated CPU fell by up to 4 ms, so on crowded machines the gain is about 2 % of the work, and the p50 does not show it.

An earlier build gave up on a stripe after half a round, and saved less. With two or three seeds, its p99 was within the noise at 100 Mbit/s, at 2 MiB, with 32 MiB, in outages, and beside a ringed victim or producer.
Six other seeds of the fast leader were 16 ± 15 ms later, of which one was 87. Eight attacks held their promises on one seed each, and four more gave no report, with a limit of 150 s on each run.

That build also ran as **14 real nodes on three cores**, in the dev profile, in turns:

| | Datagrams | p50, ms | p99, ms |
|---|---|---|---|
| Without | 19,071; 19,419; 19,532 | 1,105; 1,125; 1,182 | 1,525; 1,277; 1,384 |
| With | 18,653; 19,509; 18,831 | 1,167; 1,153; 1,032 | 1,487; 1,239; 1,202 |

## Why a fifth of the generations are pulled

We suspected false timeouts. We counted every moved request by its cause, for the mean node and block, in the dense format.

| | CPU to spare | Crowded | 14 real nodes on three cores |
|---|--:|--:|--:|
| Generations that count as pulled, of about 205 | 15 | 38 | 27 |
| Top-ups: the last few pieces from a nearer peer | 10 | 30 | 27 |
| Those whose parent was itself short | 10 | 28 | 26 |
| The pieces that all top-ups asked for | 38 | 126 | 103 |
| Timeouts | 4 | 9 | 1 |
| Pieces in vain from a second sender | 36 | 37 | 27 |
| Frames of feedback | 404 | 465 | |
| Pieces beyond full rank | 518 | 268 | 335 |

**Four pulls in five are top-ups of about four pieces.** The trace calls such a generation pulled, although the tree brought the other 28.
We infer why: a starved relay [thins its bursts](blame.md), so more runs fall short, and a short run is passed on short. A crowded mesh thus sends *fewer* datagrams than one with CPU to spare: 20,244 against 21,002.

Without top-ups, 9 generations were pulled. That saved 26 frames and 15 pieces from second senders, and cost 14 ms at p50 (two seeds). With CPU to spare it cost 14 ms at p99. So they stay.
This is 100 nodes, and not 3,000. There, a trace's `Moved` events tell top-ups from timeouts.

One timeout was false. A patient leaf gets nothing until its parent has decoded, but took three quarters of the rank for a claim, which can also earn a strike. In the compact format only full rank is one now.
That took 5.4 timeouts to 4.8, and 5 ± 2 ms off the p99; with a tenth hostile, 14 ± 8 (three seeds).

## Declining

From half of the block on, a node expects each generation a round of the stripes after its stripe's last, at the pace that it measures. It requests the first that suffice. Unlike the first trial, it

- counts only parity whose manifest has come, since a header names far more than is sent;
- declines far sources too, which near parity then replaces;
- keeps no spares, and requests again as soon as something is overdue;
- would rather wait for a repair than take 32 more pieces, for as long as it is ahead of the farthest nodes or the mesh is slow, up to 60 ms.

Each step, at 30 % loss in the dense format, with two or three seeds. Here datagrams are the mean node's, which scatter less.

| | Datagrams | p99, ms |
|---|--:|--:|
| Three spares | −227 | +2 |
| One spare | −323 | −2 |
| No spare | −361 | −7 |
| And waiting 30 ms for what comes anyway | −538 | +3 |
| Waiting by the node's lead in place of that, with two small rules that were dropped | −515 | −2 |
| Waiting 60 ms everywhere, with a handicap of 40 ms on parity | −668 | +17 |
| No spare, and relays decline sources that their children request | −395 | −2 |
| No declining, and 3 % of parity | −452 | +29 |
| The same, crowded | −353 | −3, and +9 at p50 |

So less parity is no faster on crowded machines, and declining saves more.

**Without spares, a relay's death cost 22 ± 5 ms** (eight seeds of one block). An overdue generation slid back, but the forecast still counted on the rest of its stripe. Now a stripe counts for nothing
once its sender is out, or a generation is a round overdue. That gives −16 ± 13 ms on those seeds. Half a round gave −5 ± 5, and saved 220 datagrams fewer.

**We chased noise once.** Four seeds showed 19 ± 8 ms more, so nodes without a lead kept all that was due within 40 ms of enough. That margin cost 185 datagrams at 30 % loss and 580 on clean links, at the same p99, and went.

## Thin bursts for leaves

While the rest of the block takes over four rounds of feedback, a leaf's repair is priced at one piece. A proven parent keeps such a generation through its repairs.

| By itself | Datagrams | p99, ms | Sends of pieces |
|---|--:|--:|--:|
| Dense format, with the old timeouts | −218 | −4 | +46 |
| Compact format, four other seeds | −135 | +3 | +10 |
| On top of declining: at 30 %; crowded; with no loss | −157; −75; 0 | +1; −10; −4 | +14; +25; 0 |
| A price of 0.3, dense | −115 | +2 | +65 |
| For subtrees of up to three nodes, dense | −225 | −3 | +118 |

A thin run is mended with dense pieces, which cost more to check and decode. We did not measure that on real cores by itself. If leaves come to accept whole runs by a hash, weigh this rule again.

## What failed

| Idea | Result |
|---|---|
| One copy of a manifest while there is time | 47 manifests fewer, but more timeouts: +24 datagrams, and +15 ms |
| That for leaves only, and no repeats of a top-up's request | +7 datagrams |
| No repeats of urgent feedback until the last 48 generations | 46 frames fewer, and as many datagrams in all |
| Twice the period of feedback until the last 32 | 61 frames fewer, but +312 datagrams, with more late parity. Crowded, −220. It also delays `is_out`. |
| Thin bursts for all, crowded, with 80 ms more patience | No saving beyond thin leaves, and +24 ms at p50 |
| 14 % of parity, since it can now be declined | About 100 datagrams more, for no time that shows |

Feedback in a manifest's spare room was not built. It could save about 170 datagrams (calculated), but the link's report travels only in control packets.

**What is left** at 30 % loss, in pieces of an earlier build: about 410 beyond full rank, which no margin can avoid without repairs; 80 that come after enough; 60 in generations left short; and 40 from second senders.

## Reviews

A review forecast every open request, though most were not yet due. It now passes over those, finds each stripe's parent once, and counts pulls only where there are some. A peer's reports that only repeat its last are skipped.
No packet changes: five runs kept their hashes.

Among 16 simulated nodes, callgrind counts **12 million instructions fewer for each relay and block**. That is about a third of what reviews and feedback took. A simpler parser of feedback came after that count.
Reviews still walk every incomplete generation, and each frame still marks all requests afresh. Real time was not measured.
