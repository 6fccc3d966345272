# Limits: one rule, and every belief ends

> **Partly superseded:** the cut, the lapse and the trains (see [what moves a limit](measured-limits.md)).

**Probe, cut, undo, lapse.** A limit is cut only to what the bottleneck has just carried, the cut is undone if the loss does not fall with
the rate, and a limit that nothing confirms rises by itself. This supersedes the rule, the baseline and the probe of [congestion](congestion.md).
[The description](../docs/architecture.md#congestion-control) says how it works. [A later entry](measured-limits.md) amends the cut, the lapse and the trains, and has newer figures.

Figures are simulated unless they say otherwise: 12 to 40 nodes, blocks of 8 MiB, and three or four seeds, so under 5 % means nothing.
A pair such as 520 / 1,970 is the p99 in ms of the median block and of the worst. Most options were measured on the draft of their hour.

## The problem

0.2.0 stopped for good after one second at 20 Mbit/s, after 4 s of 50 % loss, and under bursts that are inside the envelope. Heavy loss
counted as certain congestion, so cuts multiplied. A low rate gave no samples, so it could not rise. Nothing looked at an unused limit.
Random loss was learnt only while idle, and a slow node is never idle. It broke `recovers` in 43 of the generator's first 400 draws.

## What was borrowed

BBR's windowed maximum is the cut, PCC's experiment is the undo, and WebRTC's probe clusters are the trains. A maximum alone had
[lost before](congestion.md#two-designs), because it follows random loss down. The undo is the part that it lacked.

## Where it stands

Measured shortly before the last round of fixes, with other seeds than 0.2.0's.

| Case | 0.2.0 | Now |
|---|--:|--:|
| The producer has 20 Mbit/s for 1 s | never | 500 / 2,190 |
| It loses half for 150 ms in every 500 | never | 600 / 640 |
| 50 % loss for 4 s | never | 490 / 1,380 |
| All links lose 60 % for 350 ms in every 700 | never | 1,220 / 1,400 |
| Four nodes lose 55 % | 57,000 / 64,000 | 620 / 660 |
| BBR on the producer's uplink | never | 4,800 / 13,300 |
| 100 Mbit/s, policed with 16 kB | 2,110 / 2,440 | 1,240 / 1,510 |
| 150 Mbit/s, policed with 4 MB | 41,000 / 54,000 | 1,090 / 2,370 |
| Lines become three times as fast, and lossier | 1,140 / 1,840 | 880 / 1,910 |
| A policed ocean of 100 Mbit/s | 1,250 / 3,330 | **1,390** / 2,660 |
| An ocean of 100 Mbit/s | 1,320 / 1,800 | **1,510** / 1,720 |
| 100 Mbit/s, policed with 4 MB | 920 / 1,150 | **1,020 / 1,390** |
| 100 Mbit/s, policed with 128 kB | 1,180 / 1,230 | 1,200 / **1,470** |
| Loss steps from 5 to 30 % | 680 / 790 | 670 / **1,060** |

Policers drop 10 to 60 %, where they dropped 7 to 20 %. That is the price of treating doubtful loss as random.
A true ceiling had cost time because it made every grant narrow from the first packet on. Now the grants overcommit until arrivals reach it.

Twelve real processes on one machine, one run each, p99 in ms:

| Case | 0.2.0 | Now |
|---|--:|--:|
| A dip of 1 s | never recovers | 2,453, one block late |
| Bursts at the producer; at a relay | stops; 1,300 to 3,750 | 660; 593 |
| Large packets lose 30 % | 1,700 to 1,780 | 846 |
| A bad start, then a turn | 2,730 to 3,320 | 676 |
| 200 Mbit/s policed with 16 kB; with 4 MB | 1,990 to 3,050; 680 | 1,111; **971** |
| All lines policed to 100 Mbit/s; a policed ocean | 1,240; 3,750 to 5,610 | 1,259; 2,242 |
| Eight nodes share 300 Mbit/s; BBR beside the producer | 1,200 to 1,670; 1,380 to 1,710 | 1,171; 1,137 |

## What was tried

| Option | Result | Kept |
|---|---|---|
| Undo against one stored sample from before the cut | A stale or lucky sample undid true cuts: a slow node's downlink dropped 63 to 74 % | The median of recent faster samples, with its error |
| Forget congested samples at the first clean one | Bursts of 350 ms multiplied the cuts: 11 to 60 s a block | They are kept for 3 s: 1.2 s |
| Retry the old rate in the next block | No gain, and a large bucket dropped 62 % instead of 46 | Only a train retries it |
| Undo on paths as eagerly as on lines | The ocean dropped 60 %, against 36 with no undo | Never with a queue, and else only at a third of the rate and under 40 % loss |
| Never undo on paths | The policed ocean drops 50 % instead of 78 | No: loss by size on some links would keep them at the floor |
| Hold a path's cut for 250 ms, like a line's | Ocean of 100 Mbit/s: worst block 3,900 to 5,700 | One sample with a queue: 2,160 |
| Let a limited path keep 8 ms of queue, and need drops too | The ocean of 500 Mbit/s broke `polite` in 5 of 6 seeds | 4 ms and no drops: 0 of 8 |
| Judge a path by its own loss | Loss on all links cut paths 1,185 times in ten blocks | By what it loses beyond the others: 4 times |
| No word from the sender about its uplink | Halved lines were late in 2 of 6 seeds | One bit in the report: none |
| That bit from samples of a few links | It ended true limits, and the ocean dropped 37 % | Two thirds of the links: 8 % |
| A queue counts if two thirds of the links have it | A rack's downlinks were cut for its shared line: 590 / 1,130 | Five sixths: 470 / 690 |
| Excuse a queue that others keep standing | No gain beside BBR, and it excused the node's own | Deleted |
| Small steps only, behind a policer | No change | Deleted |
| Cover congestion's drops with redundancy | Ocean: 2,690 against 1,670 | Narrow links cover only random loss |
| Runs of pieces a quarter as long after drops | 200 Mbit/s with 16 kB: 1,380 | A sixteenth: 850 |
| Trains only while idle | After a dip the backlog left at 26 Mbit/s for 24 s | A slow node sends them anyway |
| Trains outside the experiment | Under loss by size each train lowered the rate, from 149 to 102 | A control train below the rate |
| Test a slow rate only a quarter higher | Under loss by size it stayed at 21 Mbit/s on a line of 1,000 | Unless that met a queue, a train at 200 follows |
| A train for each 100 MiB, and after any large step | 1.3 to 1.8 % more bytes than 0.2.0 | 256 MiB, and large steps only when slow: 0.8 % |
| End a search when fewer than five links are clean | Overseas nodes never saw the narrow ocean: first block 2,240 | Go on, believing nothing: 1,520 |
| Leave paths' cuts standing when the downlink is cut | A slow node's paths were cut for its own queue: worst block 1,830 | They are undone: 1,660 |
| At the uplink, hold a fast-growing queue for 250 ms | Lightly loaded relays missed a halving, which broke `polite` in 4 of 8 seeds | Two samples, but only at a light load. At any load, neighbours' queues took an overloaded producer from 99 to 67 Mbit/s |
| Let a receiver's limit rise through a short queue | A node that was catching up granted 250 on a line of 200, and dropped 15 % | It stays while there is a queue: 7 % |
| Pace pulls by a limit that congestion has set | Over a long catch-up the same downlink still dropped 19 % | Catch-up goes by no more than it has carried: 7 %. Slowing live pulls too moved two marginal cases of `polite` over the line |
| Judge a new link by its overall loss | After an outage all links are new, so a busy producer could take its own drops for random. That was a guess: the failing seed had another cause | By the idle loss of the last link that ended, until a present link has been idle. No gain was measured, and it has no test |
| Steps that grow by 2.5 times, not 4 | A trebled line: 920 against 800 | 4 |

## Wrong guesses

- **That the idle baseline could go.** The undo alone would pay for an experiment on every link at the target. The baseline stayed as a first guess, without its jumps and restarts.
- **That one rule needs no policy.** A shared path needs other thresholds than a node's own line, since one link's cut cannot cure its loss. `Policy` has six fields, and had eleven.
- **That the limits were the only stale belief.** The producer's queue kept a block's sending time from the dip, and refused its client for 20 s after the block had left. It now follows the rate.

## Still wrong

The figures in bold. `polite` has little slack: of twelve seeds it breaks in five when all lines are halved, in one at a slow node and in one on the wide ocean.
Of 300 fresh draws of the generator, one broke `recovers` (a starved node) and four `on-time`, three of them with a pause; their causes were not traced.
The code has half as many named numbers, but hardly fewer lines: most of it measures, and that did not shrink.
A producer still deals stripes to neighbours that grant it almost nothing. A lapse returns to the first guess of 200 Mbit/s or an eighth of it,
which the node has not measured, unless its downlink has lately carried more.
