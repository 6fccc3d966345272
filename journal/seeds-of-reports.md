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

**Now, if a quorum of links had no queue before a train and all of those show one, the other links cannot vouch for it.** The table is for that rule alone.

| `a_shared_ocean_path_is_not_flooded` | The ocean dropped after the first block, % | Received, in blocks |
|---|---|---|
| Seed 1 | 15.7 → 0.4 | 1.46 → 1.26 |
| Seed 2 | 20.5 → 0.0 | 1.38 → 1.35 |
| Seed 7 | 0.0 → 1.4 | 1.27 → 1.31 |

The other nine seeds of twelve give the same figures as before. Seed 12 still breaks `lean`, at 1.402, with no such rate.

A second rule covers a node with too few calm links: such a train proves no rate, so that the next one can lower it. By itself that gave 0.1 % on seed 1 and 2.1 on seed 2, but it believes the wrong rate until another train refutes it.

## Beside BBR

**A producer of 300 Mbit/s was cut to 9, and needed 1.6 s more to see its rival.** The flow had begun 1.2 s before the block, and the idle node had not seen its queue. The queue dropped 96 % at first, and then passed 50 Mbit/s.
Only a throughput that swings down counted as a sign. **Now one that triples after the uplink was shut out counts too,** if it is over 25 Mbit/s and most packets are still dropped.

The slowest delivery on seed 1 fell from 2,707 to 1,387 ms. Two more seeds of sixteen changed, from 1,616 to 1,457 and from 1,709 to 1,647.
Seed 4 takes 8.7 s with and without the rule. We did not trace it: see [the open bug](bugs/bbr-flow-starves-a-producer.md).

## A follower with one pin

**It took its member's full uplink for its own downlink, and cut a line of 100 Mbit/s to 21.** The member sent 104 Mbit/s, mostly to another follower. With one link, all that the link shows counts as common.
Now mild congestion under an unfilled limit moves nothing while a sole neighbour says that its uplink is congested.

The slowest block on seed 1 fell from 2,050 to 1,604 ms, and eight seeds take 1,564 to 1,647. Excusing only the queue gave 1,976, since the member's queue dropped 8 % as well.
By reading, a downlink that such a sender overloads by under 13 % is then not cut either.

## Votes to a hidden leader

**Many members reached a hidden leader through two relays, where its sentry alone would do.** The leader seeks a member through a sentry and that member's neighbour too, and the member greeted it back by the same way.
That is a detour with three lossy hops, and the copies are counted for two. Now the first eight hellos of a greeting leave out the first relay, if the member can dial the second.

The p99 on seed 1 fell from 164 to 49 ms beyond the one-way delay, and eight seeds give 45 to 60. The two slowest votes of seed 1 had lost all five copies on a straight way, which befalls one vote in 400.

## Lines that fall from 2,000 to 200 Mbit/s

On seed 54 the producer is 237 ms from its median neighbour, and the block after the fall took 1,532 ms. Its relays went on flooding their uplinks for up to a second, and their receivers cut their own downlinks for those drops.
**Now drops without a queue cut no fast downlink while over a third of the neighbours say that their uplinks are congested.**

| The block after the fall, ms | Seeds | Mean | Seed 54 | The worst |
|---|--:|--:|--:|--:|
| Before | 120 | 1,279 | 1,532 | 1,532 |
| **The rule** | 120 | 1,271 | 1,445 | 1,451 |
| The same on the word of two neighbours, which could both lie | 120 | 1,259 | 1,388 | 1,445 |
| Before, on fewer seeds | 28 | 1,282 | 1,532 | 1,532 |
| A shorter queue counts as an overrun | 28 | 1,290 | 1,541 | 1,541 |
| A relay whose downlink has fallen judges its uplink by fewer links | 28 | 1,283 | 1,532 | 1,532 |
| It cuts its uplink with its downlink | 28 | 1,288 | 1,550 | 1,550 |
| The producer cuts on the word of its five nearest links | 20 | 1,295 | 1,490 | 1,490 |

**The gain in the mean is within the noise,** since seeds differ by 75 ms. So the next reshuffle may well put one seed of the 120 over 1,500 again.
Most of the loss is the producer's first 400 ms, in which it sends the whole block into a line that passes a tenth of it.

## A slow node's socket overflows

**A node on 0.08 cores lost up to half of a block in its socket during one series of checks, and then sat idle for 300 to 500 ms.**
Senders learn of such a loss only from two rounds of feedback. The node put each off by 200 ms, because it was *behind*, and its own stalls had stretched its timeouts by a second.
We first suspected strides. Without them seed 4 broke `recovers` just the same.

- A slow node whose socket is empty sends feedback as in a block's tail.
- It allows a holder nothing for its own stalls in the last 32 generations. That had applied to the last eight.

| [CP2](bugs/cp2-catch-up-starves-live-blocks.md)'s scenario | Seeds | Broke `recovers` | Mean of the slowest block, ms |
|---|---|--:|--:|
| The first alone | 1 to 20 | 3 | 1,378 |
| The second alone | | 2 | 1,385 |
| The second, with no putting off in the last 32 | | 1 | 1,369 |
| Those two for all generations | | 1 | 1,374 |
| **Both** | | 0 | 1,359 |
| Neither | 21 to 40 | 2 | 1,437 |
| **Both** | | 0 | 1,311 |

We chose on seeds 1 to 20, which the tests play, so only the last two rows are a fair comparison. There `on-time` broke on six seeds, and now on none.

`slow_machines_stop_relaying_…` had failed with a p95 of 1,505 ms at the healthy nodes, and had 1,427 with both rules. **That may be chance:** the eight other variants gave 1,440 to 1,478 on that one seed, and we did not trace its late blocks.
The slow machines then sent 1.98 MB a block, where 2.10 are allowed and the other variants sent 1.1 to 1.7.

## A majority of slow relays

On seed 16 of [N4](bugs/n04-slow-relays-make-others-late.md), two of the three good nodes had block 1 after 1,308 and 1,352 ms. That is on time, but only 1,250 ms let a block leave the producer's window, so block 2 waited 523 ms for the slow relays.
**A neighbour that has the whole block now counts until 1,500 ms.** The seed holds `on-time`. It now breaks `stable`, since nobody is told to wait, which is N4's known cost.

Block 4 had been refused, and so lost a second, although block 3 was to leave the window 129 ms later. A forecast that knew this did not cure the seed by itself, and added nothing to the cure. It takes refusals away that `stable` may need, so we left it out.

## A thirteenth peer for an early block

A spammer had signed block 50 a minute early. A node that had never heard of it fetched it when its turn came, took itself for one that had been away, and claimed [the waiver](bugs/k09-more-than-twelve-peers.md) at once. Two full holders served it.
**A node that has met no fault, and has a link of over a minute, now gives the holders with room a second first.** The spammer's long run has at most twelve peers again. We inferred the claim from the records, and did not log it.

## A header before its publish

On real processes, `a_packed_run_gives_the_table_of_where_the_time_went` found relays that had a header 11 ms before it was published.
A trace was dated from when the socket was bound, but the mesh's clock started only after the node had synced its roster. **So the phases in earlier tables of real runs are too early** by that sync, which we did not measure there. The clients' times were right.

## The baseline

With these cures the suite's 216 runs show no regression: their p99 moved by +2.8 ± 2.2 ms, and the bytes received by −0.001 ± 0.001 blocks.
The target is a little slower than the baseline, which is older than slack, lean and reports. We did not find out which change costs that.

| Change in ms | p50 | p99 |
|---|--:|--:|
| 300 nodes, 16 seeds | +4.4 ± 1.5 | +14.2 ± 6.0 |
| 100 nodes, 48 seeds | +5.9 ± 1.7 | +6.9 ± 3.3 |

**So the baseline stays,** since a new one would hide that drift. Its median for `uneven-blocks` is now 149 ms too lenient, by a gain that we did not trace either.
