# A limit moves only by what was measured

**A limit goes to the throughput that a full bottleneck was seen to carry, and a sample that did not load the line moves it little.** That gave `polite` its slack back,
and ended the commonest cause of late blocks inside the envelope. A node that sees no blocks sends no padding. This amends [limits](limits.md), whose rule stands.

Figures are simulated unless they say otherwise: 12 to 24 nodes and eight seeds. *Dropped* is the worst queue's share, as the mean and the most of the seeds.

## The problem

Four tests of `polite` passed by the luck of their seeds, and turned red with any change to the mesh. Over eight seeds, halved lines broke it four times and a slow node twice.
We printed every sample beside what the queue really saw. There was no single cause, but most were one mistake: a number that had been inferred stood in for one that had been measured.

| Seen | Cause | Now |
|---|---|---|
| A downlink of 50 Mbit/s held a limit of 60 and a full queue for good | A cut divided the throughput by the 80 % that fills a grant. And a full queue drops whole runs of a few links, so the links in common showed no loss. | The cut goes to what arrived. Catch-up needed a correction for this, which is deleted. |
| The same downlink, once right, jumped to 200 | Its queue was too short to be congestion, so nothing confirmed the limit. | A filled limit with any queue does not lapse. |
| An uplink stayed 10 % too high behind a full queue | At 30 % loss such drops are under 2.5 standard errors. | Beside a queue, drops count unproven. |
| A true cut was undone, from 219 to 406 | The experiment took the *limit* for the load, so a lightly loaded sample seemed twice as fast. One noisy sample could decide it. | It compares what was offered, and must reject the bottleneck by 2.5 standard errors. |
| A restarted node granted a third more than its limit | With no idle time, its own drops or a few lucky packets became its random loss, which grants make up for. | A baseline needs eight packets, and until then is at most 35 %, as in 0.2.0. |
| Loss that set in between blocks cut a downlink from 343 to 14 | A block's tail of 13 Mbit/s was taken for the line's capacity. No lower rate was left for an undo. | Under half the limit, under 50 Mbit/s and with no queue, a cut stops at the usual rate. Without the second bound, a policer of 60 Mbit/s held its downlink at 200. BBR treats application-limited samples likewise. |
| A shared ocean overflowed in each block's first 100 ms | Paths had raised their limits in the last block's tail, when the others were done, and then doubled or returned to 25 Mbit/s together. | A block starts with a small step, a lapse no longer doubles, and a low limit trebles. |
| Under a backlog, uplinks went from 100 to 300 Mbit/s every second | The pieces behind a train lost as much as the train, which looked like random loss. Every cut called for a new train. | An undo needs about the same share of loss. Only a new deep fall shortens the wait for a train. |
| A train into a full queue raised the rate | Its own queue, less the standing one, was compared with the whole queue before it, and seemed to shrink. | A train's queue is its growth. A rise of under a third from a train that was far too fast is ignored. |
| A producer began a block 25 % too fast | One sample cannot see that a step of 6 % was too far, and the next step waited through the pause. | Near a known bottleneck a block starts with a small step. |
| A lightly loaded relay missed a halving for two blocks: `polite` broke in 2 of 32 seeds | Its bursts were taken to test the whole limit, although a long queue shows that the line was never idle. | With 12 ms of queue the load is what was tested: 0 of 32. |
| A slower, longer train could undo a policer's rate | A bucket flatters the first train, so both lost about the same. | A clean train ends the experiment. |
| A policed uplink's receivers got 1.40 times the block | Redundancy covered the policer's drops. | It covers random loss only, as on a narrow path. |

| Case | Before: p99 in ms, dropped % | Now |
|---|--:|--:|
| One node with 50 Mbit/s | 1,690, 6 and 20 | 1,660, 0.2 and 0.4 |
| All lines halved | 1,020, 8 and 14 | 1,010, 3 and 8 |
| An ocean of 500 Mbit/s; of 100 | 680, 6 and 9; 1,700, 31 and 37 | 680, 4 and 7; 1,660, 14 and 19 |
| Catch-up at 200 Mbit/s | 890, 7 and 20 | 900, 4 and 6 |
| Uneven lines | 1,100, 6 and 8 | 1,100, 4 and 6 |
| A backlog, as lines fall to a third | 29 and 38, never `stable` | 6 and 14, always `stable` |
| Loss steps from 5 to 30 % | 1,090, late in two seeds | 800, never late |
| 100 Mbit/s policed with 128 kB; 200 with 4 MB | 1,230, 11 and 13; 780, 50 and 67 | 1,150, 10 and 13; 660, 35 and 49 |
| A policed ocean of 100 Mbit/s | 2,330, 49 and 53 | 2,000, **56** and 58 |
| The producer has 20 Mbit/s for 1 s | 2,260 | **2,390** |
| Lines become three times as fast, the median delivery | 490 | **590** |

Of 500 draws of the generator, none broke `recovers` or `on-time`, where one had broken each. `stable` broke in 5 of 70, against 4.

**A true ceiling costs no time.** With paired seeds, telling nodes their rates changed the p99 by -14 ± 5 ms at the target's links (100 nodes, 32 seeds), by -18 ± 9 at 1,000 Mbit/s,
and by +2 ± 6 at 200 Mbit/s without loss (40 nodes, 16 seeds).

## No padding without blocks

0.2.0 sent no padding after its first search. The first rule for recovery tested a slow rate every 3 s for ever, which took 5 to 13 % of an idle line, and we had loosened
a test to allow it. An idle node cannot know that its line has healed, but it need not know until a block comes. So trains are earned by blocks, and after a silence the block itself is the test.

| All lines healed 6.5 s before the first block | Trains for ever | Only a train as the block begins | Only below 87 Mbit/s | And a step of 25 % |
|---|--:|--:|--:|--:|
| They had 20 Mbit/s, p99 in ms | 730 | 1,210 | the same | the same |
| They had 90 | | | 1,460, and late once in four | 1,060 |
| They still have 100 | 1,120 | 1,190 | 1,170 | 1,130 |

The last column was kept. That first block pays half a second, and is on time.

## Two thirds that lie from the start

Eight neighbours of twelve who claimed 86 % loss held a node at its first guess, since the four clean links might have been the liars. But a bottleneck that passes 14 % of
200 Mbit/s passes 7 % of 400, and these claimed 14 % of both. Later trains of the first search are now judged by what they lose beyond the first. Behind a real bottleneck that
vouches for 200 Mbit/s and no more, so a third still cannot raise the limit. Liars who imitate a bottleneck at every rate cannot be told from one, and still hold the first guess.

## What failed

| Option | Result |
|---|---|
| The downlink's limit doubles as it lapses; a train leaves once a step of 25 % has passed | No clear gain after all lines had 10 Mbit/s for 5 s |
| Any queue cuts a path, with no drops | No fewer drops on the ocean, and a healthy mesh cut paths for a neighbour's step upwards |
| A low path limit only doubles as it lapses | The narrow ocean dropped 10 % instead of 14, but its p99 rose from 1,670 to 1,810 |
| No trains while blocks confirm the rate, even after a deep fall | A dip of 1 s cost 4.0 s instead of 2.3 |
| No trains at all from a busy node, but after a silence | `recovers` broke in 2 of 8 dips of all lines |
| Every train of a busy node at 200 Mbit/s | A slow node's uplink, which carries little else, dropped 29 % |
| Two samples cut a known policer | A bucket of 4 MB dropped 26 % instead of 34, but one of 128 kB 11 % instead of 8 |
| Undo only as far as the rates that were tried | No gain, once the experiment compared real loads |
| The idle loss of the last link that ended, for new links | Deleted: it had never shown a gain |

## Leaving one out

Each rule was then switched off alone, on the cases that had called for it.

| Without | Result | |
|---|---|---|
| No step after a clean sample whose queue grew; no sample of the pieces just behind a train | No change alone. Without both, the backlog's uplinks dropped 11 % instead of 6 | Kept |
| A path is cut to a third more than arrived | No change, and the narrow ocean dropped 12 % instead of 14 | Deleted |
| Drops beside a queue count unproven | Halved lines dropped up to 13 % instead of 8 | Kept |
| A slight rise from a train is none | A policer dropped 15 % instead of 10 | Kept |
| An undo needs about the same share | The backlog's uplinks dropped 9 % instead of 6 | Kept |
| No redundancy for an uplink's drops | The median behind a bucket of 4 MB took 510 ms instead of 480 | Kept |
| A light load on a few links is no sample of the uplink | The narrow ocean was late in three seeds | Kept |
| A train follows a large step of a slow rate | On trebled lines the median took 760 ms instead of 590 | Kept |
| A train cannot lower a rate that has passed; losses in runs prove less; a policed check is followed by a train at 200 | No change, but these cases lack the cross traffic and the outages for which they were made | Kept, unproven |

## Still wrong

Policers. Under 30 % of random loss, a sample of 50 ms cannot see drops of under a tenth, so a policed limit settles that much too high. A large bucket passes the start of every block at any
rate, and its drops are over before they have outlasted a burst of loss. A policer that many links share is mostly taken for random loss. All break `polite`.

After all lines have had 10 Mbit/s for 5 s, the slowest block takes about 11.4 s, where it took 10.7, and `recovers` breaks in 1 of 24 seeds, where it broke in none.
In that seed, trains during the dip had marked most paths as narrow. Restoring the old lapse did not cure it.
