# What the seeds of slack and lean showed

**Turning on [slack](slack.md) and [lean](real-waste.md#what-lean-has) failed eleven of the 243 tests in `simulator`, and cost most cases of the regression suite 12 ms.**
This entry has the suite, long blocks, a slow node that catches up, a restarted producer, and what their cures showed in turn. All figures are simulated.

## Every case was slower

The periods stretched wherever a block came more slowly than its header said, which loss alone brings about. Nodes with cores to spare then waited longer to save CPU that nobody needed.
**Now nothing stretches until a node's timers have been late by 5 ms in all during the block.** So a withholder cannot put off an idle victim's timeouts either.

| `lean.toml`, 24 nodes, 8 seeds | p50, ms | p99, ms |
|---|--:|--:|
| The baseline | 506 | 599 |
| Both switches | 516 | 617 |
| Without the longer tick and the later end | 508 | 610 |
| **No stretch with cores to spare** | 507 | 597 |

We did not play this condition on real machines. Where their cores are full, timers are late by far more. Where only a tunnel is, the stretch had gained nothing.

## A block that needs over 4 s of the uplink

Such a block ceases to be live while it is still leaving. The next one was signed when about 85 of its 740 generations were left, and went first, at the sender and at the fetchers.
After 1.5 s without progress the producer took the older block for stranded, and answered no request for it until the newer one was out.

- A block that needs the uplink for over 1.5 s cannot be on time, so old blocks do not wait for it.
- The generations of a long block that no neighbour has yet keep their place in the producer's queue.

We played the two only together. Seeds 1 to 3 had carried 68, 89 and 90 % of what the line can, and 98, 88 and 100 % without the switches. Seeds 1 to 8 now carry 92 to 100 %.

## A slow node that catches up

A block takes the node of [CP2](bugs/cp2-catch-up-starves-live-blocks.md) 1.12 s by itself, and pulls should stop before the next once one has taken over 1 s.

1. **The node mostly missed that.** It reviews only between jobs of 250 ms, so no review saw the block unfinished after 1 s. A block now counts as unfinished until the next review.
2. **It sat idle for 500 ms,** waiting for eight generations from a far parent, since its own stalls had stretched the timeouts. A slow node now allows a holder nothing for those in the tail.
3. **A far sender's window held up to 600 ms of work,** which outlasts a stop of 300 ms. Windows now shrink to the time that is left.

| Seeds 1 to 20 | Broke `recovers` | Mean of the slowest block, ms |
|---|--:|--:|
| All three | 1 | 1,308 |
| Without the first | 5 | 1,425 |
| Without the second | 3 | 1,341 |
| Without the third | 1 | 1,309 |
| The third alone | 7 | 1,458 |

The last four rows also excused the silence of a peer that has the whole block. With all three that changed nothing, and it spares a dead holder, so it was left out.
The third shows about as little. Catching up takes 47 to 53 s, where seeds 1 to 3 took 47 to 48.
We first guessed that a header which waits behind old blocks puts off the forecast of the next block. A forecast by the median interval left the failing seed as it was.

## A restarted producer

A start wins [three rounds](numbered-starts.md), each of which lasts until a quorum has answered. In mix 545, 15 of the 18 witnesses in reach were needed, and half of the questions were lost on one way or the other. The rounds took 5 s.
While a client waits and answers still come, the producer now asks every 60 ms in place of 200. That mix's p99 fell from 1,651 to 381 ms. Mixes 413 and [7401896](bugs/late-mixes-of-the-sixth-edition.md) hold again too.
Other rules had changed those runs as well, so we cannot say how much of that is the cure's.

## The next seeds

| Test | Cause | Cure | Before → after |
|---|---|---|---|
| `a_line_that_is_too_slow_for_all_blocks_delivers_steadily` | A node on 30 Mbit/s takes old blocks in place of the live one. Its senders held those back for each live block, and the line stood idle. | A sender with cores to spare does not hold back what goes to a narrow grant of under 50 Mbit/s. | Seeds 1 and 2 fell up to 1.4 s behind 80 % of the line. Four seeds now stay 1.9 s ahead. |
| Mix 31090 | Under reordering, one link that shows no queue disputes a train, and the search doubles. It reached 2,000 Mbit/s on a line of 300, and trains under jitter are now four times as long. | A train of four times the rate or more keeps its old length. | The uplink dropped 16.4 → 0.6 %. |
| Mix 12 of the seventh edition | A hostile producer's early block spreads by pulls. Its last receivers were unready for a moment, since most neighbours offered it. | At a node that its polls show to be up to date, among several producers, a block above the position has 4 s, as a live one has. | `ready` holds. With no regard to the position, a node that was 40 blocks behind said "ready" too soon. |
| `slow_machines_stop_relaying_…` | With [its lead](strained-nodes.md), a slow node has each generation early, and so was pulled from. | A pull from a peer that lags by 25 ms, and twice as long as the asker, has a handicap of 150 ms. | Such nodes sent 2.5 MB a block at the 90th percentile, where 2.1 are allowed. A trial that ignored the asker's lag gave 1.5, and one without the lead 0.95. |
| `the_blocks_of_a_backlog_spread_…` | The lead lengthens the tree delay, and so the producer's window. | On crowded machines the window goes by the usual tree delay at most. | By itself 1,125 → 1,085 ms, as without the lead. 1,095 are allowed, so little is to spare. |

## What holds by chance

These passed once other changes had reshuffled their seeds, and no cure was made.

| Test | What it showed |
|---|---|
| Mix 15 of the seventh edition | A wiped producer had two neighbours, behind bursts of loss. Its search doubled up to 1,600 Mbit/s on a line of 300, which dropped 15 % of its traffic. That is probably mix 31090's cause, but it had gone before the cure. |
| Mix 1112938 with no position | A p99 of 1,749 ms, which we did not trace. |
| `a_producer_whose_line_nearly_fails_…` | Seed 2 carried just under 80 % of its backlog, and now 83 %. Seeds 1 to 6 carry 81 to 100 %. After the dip, the uplink's limit needs about 3 s to return. |
| `blocks_of_an_outage_go_down_the_trees_on_other_seeds_too` | One seed of 40 had the producer send 2.81 times the blocks, where 2.79 were allowed. That is [K8](bugs/k08-cut-off-producer-is-not-busy.md). |
| `crowded/storm.toml` | [Its thirteenth peer](slack.md#what-is-left) did not show on seeds 201 to 203 with both switches. [K9](bugs/k09-more-than-twelve-peers.md) stays open. |
| `a_block_that_a_pause_left_half_sent_is_lean` | It expects [K7](bugs/k07-backlog-after-a-pause-is-late.md), which none of its 17 runs showed with the switches. One does again. |
