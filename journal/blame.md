# When all are slow, nobody is to blame

> **Partly superseded:** the verdicts (see [the ledger](ledger.md)).

**A slow first hop passes every generation on in the end, and a withholder does not. The producer could not see that, because its own second copies spoilt the evidence.** It now offers no second copy
of what a sound first hop is spreading, and convicts only one that both loses generations and is behind its fellows. A relay that waits for a core adds less redundancy.
That saves traffic and keeps the neighbours. **It hardly shortens a delivery on machines that are full**, where the time is the CPU's.

This amends [the reserve](reserve.md), [trust](trust.md) and [redundancy](redundancy.md). All figures are simulated, without payloads, on the measured cities: 8 MiB every 2 s, at 300 Mbit/s and 30 % loss.
Except among 300 nodes, the costs are those of 0.3.0. Each figure is one run, and gaps of under 40 ms are noise.

## The problem

[Among 3,000 real nodes](three-thousand.md) the producer threw out 53 honest first hops, and sent up to 5.4 times the block. Giving every simulated node a fifth of a core shows less of that, since a producer
that is starved itself stretches its limits. The real one had cores to spare. So the *uneven* mesh has a free producer, and relays with 0.17, 0.23 or 0.34 of a core. `scenarios/internet/crowded.toml` is a small one.

In the uneven mesh a generation took 40 to 800 ms to reach a third of the producer's neighbours, and first hops' means differed by 400. The old rule called a first hop a withholder at 130 ms behind the best:
27 times in six blocks, among 100 nodes. Those verdicts moved up to 25 stripes at once, and at the next block a node had up to 2.4 stripes with no parent.

## The account

We logged every run of pieces and every moved request. These are the pieces sent to the mean node for a block, among 100 nodes of which 2 were hostile:

| | Cores to spare | 0.36 of a core | 0.2 | Uneven |
|---|--:|--:|--:|--:|
| The block, over a loss of 30 % | 9,080 | 9,080 | 9,080 | 9,080 |
| Whole generations that were not needed: the usual parity, and what was released | 380 | 330 | 800 | 820 |
| Generations that were still coming at the end | 100 | 90 | 170 | 230 |
| Redundancy in bursts | 650 | 780 | 1,070 | 1,010 |
| The same, where a nearer peer sent the last pieces | 90 | 120 | 70 | 80 |
| The same and duplicates, where a request timed out | 80 | 150 | 180 | 300 |
| All | 10,370 | 10,540 | 11,370 | 11,520 |
| The producer sent | 11,400 | 11,800 | 21,900 | 25,700 |

We had expected hedges and pulls to be the excess. They are the least of it, since a parent that is behind has seldom begun to send. Released parity is one half of what crowding adds.
Redundancy is the other: a late block has no slack, so every burst was priced as urgent.

## The rules

- **Second copies are hidden.** The producer tells other neighbours rank 1 of a generation whose first hop is seen to relay. Its limit for *stuck* follows the median such hop.
- **A first hop that skips generations loses that trust.** A slow relay keeps a stripe's order.
- **The verdict needs a debt and a delay.** The debt is the share of generations that were not passed on, against the best first hop's. Delay alone shifts stripes, and makes no suspect.
- **A node without a parent waits a tree delay** before it pulls from the producer.
- **Two neighbours are replaced at a time,** and a node that is short of CPU does not replace a stalled parent if the block came.
- **A starved relay counts a piece as dearer.**

## What each step gave

The uneven mesh of 50 honest nodes, five blocks, two seeds. Each row adds to the one above. The last also has the tick of the packet thread, which costs about 12 ms.

| | p99, ms | Verdicts of withholding | Producer's pieces | Pieces to a node |
|---|---|---|---|---|
| 0.3.0 | 1,407; 1,405 | 33; 23 | 18,030; 15,790 | 11,550; 10,890 |
| Limits and verdicts by the median first hop; no early pull without a parent | 1,339; 1,397 | 0; 3 | 12,880; 15,730 | 10,560; 10,750 |
| Less redundancy when starved | 1,332; 1,387 | 0; 1 | 12,280; 14,960 | 10,100; 10,300 |
| Second copies hidden | 1,255; 1,398 | 0; 0 | 10,210; 10,760 | 10,150; 10,320 |

With 0.36 of a core for all, less redundancy saved 300 and 240 pieces, for 1 and 7 ms of the p50. In the uneven mesh it cost 36 and 2 ms of it. The simulator charges nothing for a tunnel.

The verdict was then made stricter again, as the next section says. So an honest first hop is still convicted now and then, with a low certainty.

## What failed

| Tried | Result |
|---|---|
| Any first hop that passes on a quarter is only late | Beside four that drop a third or a half, the p99 was 1,274 ms against 1,089, and they were never convicted. Hence three quarters, and the rule on skipping. |
| A generation counts as passed on if its holder lacks any of the block | Withholders were excused: a peer of the holder had restored the generation from parity. |
| No hiding for a suspect | Its generations got second copies, which convicted it again. |
| Never the producer as a backup parent | Beside four withholders the first block took 18 to 230 ms longer, on five seeds. |
| No pull from the producer within a tree delay, even after a timeout | Up to 39 ms longer there. Together with the last, it saved the producer only 1,500 pieces. |
| Any sound relay before the producer, whatever its backlog | The producer's pieces moved by +110 and −1,380. Mostly no other neighbour has the generation yet. |
| Relays never call a parent a withholder | No change in time or pieces in the uneven mesh. |
| A stated backlog lengthens the timeout | No fewer pieces, and 9 to 36 ms more. |
| Less redundancy for all, starved or not | 340 to 490 pieces fewer, for up to 19 ms. Not played with cores to spare, where it must cost more. |

## Beside withholders

Fifty nodes with cores to spare, five blocks, two seeds. One build played both sets of rules. The p99 in ms:

| | Old | New |
|---|---|---|
| Four withholders beside the producer | 847; 1,036 | 827; 1,037 |
| Three turncoats and a slow one there | 818; 958 | 809; 954 |
| Four there that drop a third or a half | 776; 958 | 786; 978 |
| A fifth of all are withholders, sinkholes and turncoats | 910; 942 | 871; 942 |

Among 24 nodes with a polluter at 20 % loss, the mean of twelve seeds was 693 ms and 1.333 times the block before, and 694 and 1.335 after.

## Three hundred crowded nodes

**The aim of a p99 of 1,100 ms is missed, and that of at most three blocks sent is met.** Each node has a fifth of a core, 2 % are hostile, and there are 20 blocks. This is `945eea52`, with the cheaper data path and the costs fitted again,
so the gain is not these rules' alone. 0.3.0 had 1,761 ms and 4.35, on another seed.

| Seed | p50, ms | p99 | Most sent, in blocks | Pieces relayed | CPU a block, ms |
|---|--:|--:|--:|--:|--:|
| 4301 | 1,148 | 1,352 | 2.23 | 10,050 | 189 |
| 4302 | 1,238 | 1,386 | 2.73 | 10,160 | 189 |
| 4303 | 1,157 | 1,322 | 2.39 | 10,070 | 189 |
| 4304 | 1,275 | 1,478 | 2.70 | 10,160 | 192 |

The last broke `on-time`. A fifth seed, 4305, had a p50 of 1158 ms and a p99 of 1349, and 2.40 blocks sent. On a fifth of a core, 189 ms of work take 945. Each run replaced about 300 neighbours in all, and we did not count how many of those were hostile.

## Not done

**A ledger across blocks.** The debt is counted at the producer, and within one block. A relay's verdict on a parent is as it was, and in the uneven mesh each relay makes a suspect of an honest one every five to ten blocks.
A relay that is far behind its socket [sends nothing](crowding.md#cut-off), while it reports the generations. So a ledger that convicts at one strike would convict every such relay. That sheds its children, which is right,
but it must never end the link.

**Nearer replacements.** A free slot still goes to the first member that answers with a vacancy, however far.

**A neighbour that all others have cut off** takes whole blocks from the producer, which has no proof against it, until it is replaced as greedy after three.
