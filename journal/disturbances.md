# Judging `recovers`, and drawing disturbances

**The checker judges recovery from the changes in the records alone, and a generator draws the disturbances. 0.2.0 broke `recovers` in 43 of
its first 400 draws, and `on-time` in 8 of the 138 that stay wholly inside the envelope.** All figures are simulated.

## The problem

A review on real processes stopped the whole mesh with a one-second dip of the producer's line, and with bursts that are inside the envelope. The lab had
found neither. Its links lost either steadily or everything, each by itself. Its fault mixes had blocks of at most 4 MB, and stopped publishing soon after their faults.
And no promise said that a mesh must come back.

## Reading the promise

**When has a disturbance ended?** Comparing with a line's first state fails for a bad start, where the first state is the disturbance. Calling only the time outside the
envelope a disturbance misses a dip from 1,000 to 200 Mbit/s. So a change for the worse begins one, any other change ends one, and the blocks between an ending and the next change are judged.

**When has a backlog ended?** Taken as observed, a mesh that never recovers has a backlog for ever, and is never judged. So the backlog ends when the publisher no longer waits, or
when a mesh at the 80 % of `stable` would be through, whichever is sooner. A judged block's clock starts when it was due. A client that is stuck makes no later
calls at all, so a publisher that still waits is a breach by itself.

That last rule was wrong at first. In fault mixes 632 and 823190 a restarted producer was cut off from its quorum, and had to refuse. Such a refusal now counts as a disturbance.

**What is on time?** A p99 over a long run would hide one late block, so each block is judged by its own p99. One slow node among 300 hides in that, so the blocks together must keep
`on-time` too.

**`on-time` was owed from the first microsecond after a dip.** That left `recovers` nothing to allow. A delivery whose own way was outside the envelope is now owed again when `recovers` says.
Other nodes get no grace.

## The generator

A draw is the text of a scenario file, and not a value that is printed afterwards, so `devnet` plays exactly what `sim` found. It names nodes by groups, and so holds at 300 nodes too.
Unlike a fault mix, a seed's draw may change: a draw that is worth keeping is kept as a file.

| 0.2.0, seeds 1 to 400 | `recovers` broken | `on-time` broken |
|---|--:|--:|
| All | 43 of 400 | 53 of 347 |
| Wholly inside the envelope | 1 of 138 | 8 of 138 |
| Only a dip, a brownout or a bad start | 5 of 54 | 5 of 54 |
| Only bursts, or loss by size | 5 of 51 | 6 of 51 |
| Only kills, a pause, starved cores or overload | 0 of 66 | 0 of 51 |

All eight failures inside the envelope had bursts. A draw that holds takes about 6 s of CPU time in a release build (13 draws). One that stalls takes a minute or more, since many
blocks are live until the run's end, so the mean with 0.2.0 was 17 s (40 draws, on a busy machine).

The seven cases of the review are files in `scenarios/internet`. With 0.2.0's controller six break a promise, and `bitloss-30` holds with a p99 of 1,405 ms, where real processes took 1,700 to 1,800.

## What it leaves out

- Loss counts by the worst link, so a brownout of one relay takes every node out of `on-time` while it lasts. Rates and cores count for each node.
- No draw has policers, shared lines, cross traffic or hostile nodes. The third edition of the fault mixes has those.
- The devnet starves a node by whole cores, which is far milder than the simulator's hundredth of one.

## After the round's cures

[The limits of recovery](recovery.md#limits) have the tally of draws 100001 to 105000 at `6d0754d`. `recovers` broke on 100540, 100806, 101376, 101681, 102476 and 102483.
`on-time` broke inside the envelope on 100036, 101449, 102333 and 103211, among others. The limit of twelve broke on the target's seeds 903 from Singapore and 904 from Sydney.

Real processes on one machine, three runs each, p99 in ms. 0.2.0's runs were on another machine of the same kind and not in turns, so a tenth means nothing.

| Case | 0.2.0 | `6d0754d` |
|---|---|---|
| The producer has 20 Mbit/s for 1 s | stalls | 2,332; 2,446; 2,452, all from one block |
| It loses half for 150 ms in every 500 | | 846; 877; 668 |
| 50 % loss for 4 s | | 1,368; 1,469; 1,628, all from one block |
| Large packets lose 30 % | | 934; 941; 927 |
| A bucket of 16 kB | stalls; 1,781; stalls | 1,072; 1,382; 1,312 |
| A bucket of 4 MB | 691; 674; 746 | **982; 817; 760** |
| All lines policed to 100 Mbit/s | 1,311; 1,224; 1,270 | **1,502; 1,375; 1,419** |
| Eight nodes share a line | 1,171; 1,306; 1,254 | 1,235; 1,098; 1,202 |
| An ocean of 100 Mbit/s | 1,826; 1,709; 1,843 | 1,814; 1,745; 1,776 |
| The same, policed | 2,680; 2,649; 2,393 | 2,724; 2,626; 2,549 |
| BBR on the producer's uplink | 1,379; 1,417; 1,583 | 1,151; 895; 1,111 |
| BBR on an ocean of 100 Mbit/s | 2,944; 2,784; 2,274 | 2,358; 2,566; 2,478 |
| BBR on an ocean of 500 Mbit/s | 868; 919; 873 | 786; 818; **1,481** |

No block went missing. The queues and policers of these cases dropped 11 to 59 %, where 0.2.0's dropped 5 to 32 %.

Simulated, the target at 3,000 nodes on three fresh seeds: 780, 760 and 730 from Sydney; 774, 718 and 803 from Sao Paulo; 722, 676 and 704 from Tokyo.
Of 4,800 fresh fault mixes 27 broke a promise: `by-hash` twice, by 18 and 112 ms; `catch-up` once, at the first read of a damaged block (99000446 of the second edition); and otherwise `polite`.

## After the second round of cures

[The limits of recovery](recovery.md#limits) now have draws 400001 to 405000 at `ac2dcb1`. At `6d0754d` the tally was 6 of 5,000 for `recovers`, and 18 of 1,977
for `on-time` inside the envelope. That tally also had `lean` judged in 3,146 draws, and this one in 1,385, with the same checker of `lean`. The difference is not explained.

| Promise | Draws | What is known |
|---|---|---|
| `recovers` | 402529 | The simulator charges a whole step at the share of a core with which it began. So a step that began in a starvation of 2.6 s took 22.6 s. `explain` named it: the process did not run. The simulator is unchanged. |
| `recovers` | 403000 | Not traced. |
| `on-time`, inside the envelope | 401280, 401436, 402522, 404699, 404818 | Not traced. Three have a pause. |
| 12 peers, inside the envelope | 400397 | A node that had just restarted took 5 s over a block, and a new neighbour served it as its thirteenth, as the waiver of rule S2 allows. |
| 12 peers | 402029 | The producer had 19 after a brownout, as it had before these changes. |

Simulated, the target at 3,000 nodes on seeds 1101 to 1103: 736, 719 and 730 from Sydney; **841, 788 and 757** from Sao Paulo; 731, 708 and 708 from Tokyo.

| Fresh fault mixes | Broken | Other than `polite` |
|---|--:|---|
| 5,000 of the first edition | 2 | |
| 9,000 of the second | 6 | `on-time`: 91008411 |
| 6,000 of the fourth | 133 | `by-hash`: 91001408, 91006331. `on-time` and `isolated`: 91001459, 91002075, 91002105, 91004283, 91004713, 91006721. 91004713 broke `recovers` too. |

On the first 1,000 of the fourth edition, 25 broke, against 22 before the round. In 91002105 and 91004713 a producer's stale turn was refused as too old, and nothing was lost.

The audit's five programmes ran on three machines each, whose hosts took 1 to 15 % of the cores' time. `recovers` held wherever it was judged. `lines` broke `on-time`
in all three, with 2 to 7 late deliveries of 496, and `stable`: overloaded lines carried 78, 81 and 66 %, and starved cores 108, 73 and 90 %. Its policers dropped 18 to 22 %.
In two runs of `faults` a node that was cut off said `fetching` for too long, as in the audit before.

Real processes on one machine, a run on each of three, p99 in ms. No block went missing.

| Case | `ac2dcb1` |
|---|---|
| The producer has 20 Mbit/s for 1 s | 2,475; 2,748; 2,631, with 11 late deliveries of 165: as many as one block has |
| The same for 0.5 s | 1,655; 1,798; 1,822, with 10 or 11 late |
| It loses half for 150 ms in every 500 | 1,031; 644; 656 |
| A relay does | 729; 572; 571 |
| 50 % loss for 4 s | 1,240; 1,126; 1,254 |
| Large packets lose 30 % | 872; 921; 952 |
| A bad start, and then the node's turn | 614; 523; 545 |

## A relay that never came back

**A hostile producer could hang a relay for good.** `ea14710` cures it. One of the kept mixes never ended, and a stack trace showed `poll_outgoing` going round.
The relay had no rows of a generation, which happens when one proves malformed. It still remembered 6 pieces of a burst that it had planned from them. The burst gave nothing,
and was queued again. Now a burst that gives nothing is forgotten. 0.2.0 remembers the rest of a burst in the same way.

Most of the mixes above ran without payloads, and none hung. The 105 that need payloads ran with the cure, and broke nothing.
