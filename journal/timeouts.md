# One rule for a timeout

> **Partly superseded:** the fixed times (see [the ledger](ledger.md)).

**A request times out 60 ms after its generation is due, or 180 ms after while the sender has an excuse, not counting the delays that the node has measured.**
That replaces five estimates, four ways to time out, and a mode for outages that hostile neighbours could switch on. It is as fast as the old rule among honest
nodes, and faster beside hostile ones and behind a late network. **It does not bring crowded real nodes under 1.33 times the block**: what is left there is not timeouts.

This supersedes [patience](patience.md), and the parts of [repair](repair.md) on patience and outages. Figures are simulated, without payloads, unless they say otherwise.

## The problem

Nobody could say when a request timed out. And [behind a late network](stand-in.md#why-real-nodes-received-139-times-the-block) it did so too soon, because only the node's own
timers could stretch a timeout.

## What each part was worth

Every part got a switch, and each of 2,246 runs had a random quarter of 73 switches thrown: [the method](small-rules.md#the-second-sweep). The table gives the change without the part, in per cent.
The standard error is 0.4 for the p99 and 0.13 for the bytes.

| Part | p99 | Received | | |
|---|--:|--:|---|---|
| Not due ahead of the producer's pace | **+3.6** | **+2.4** | | kept |
| Moving only if another peer should be quicker | **+2.9** | +0.6 | +12 behind narrow lines | kept |
| The last pieces from a nearer peer | +1.1 | −0.2 | | kept |
| No timeout while the own downlink is full | +0.7 | 0.0 | +7 behind narrow lines | kept |
| A stated backlog as an excuse | −0.7 | +0.6 | | kept, without its own cap |
| A silent sender has no excuse | +0.1 | +0.1 | a power loss cost 7 without it and the next, and 2 to 4 with it | kept |
| Little patience while nothing arrives | −0.8 | −0.2 | | deleted |
| A clock of its own for the tail | −0.2 | 0.0 | | now a cap on the patience |
| Less patience for large subtrees; more for far senders | −0.1; −0.4 | −0.2; +0.1 | | replaced; deleted |
| Patience by the time on the wire, against 170 ms | +0.2 | −0.4 | | deleted |
| A round trip more after an outage | +0.3 | +0.4 | it also held one node for 670 ms | deleted |
| The mode for outages | −0.5 | 0.0 | **−3.7 beside hostile nodes**, +2.9 in bursts | replaced |

## The mode for outages

A node kept its stripes with late parents once two links had shown outages. Without that, a victim ringed by hostile nodes was 17 % faster, and it was as fast when the mode needed over a third of the
links. So we infer that its hostile neighbours, which drop what they have numbered, were faking the outages. The mode's purpose was not to move a stripe for one lost burst. A sender's own record does that with no detector:
a parent loses its stripe once it has been late more often than it has served. The change in the p99 against the old code, in per cent, with 7 seeds a case:

| | Ringed victim | Withholders | Sinkholes | Outages of 150 ms | Of 80 ms |
|---|--:|--:|--:|--:|--:|
| The new timeout, with the mode | −3 | +2 | 0 | +3 | −1 |
| The mode from a third of the links | −14 | −2 | −5 | +3 | −2 |
| No mode | −17 | −3 | −7 | +8 | +4 |
| **No mode, and the parent's record** | −17 | −6 | −6 | +4 | −3 |

## Which delay to measure

Thirty nodes at 20 % loss, whose links each wander by up to 120 ms, received 2.18 times the block with a p99 of 1,401 ms. These were added to the old timeout, with four seeds a case:

| Added | p99 there | Received there | p99 among sinkholes |
|---|--:|--:|--:|
| Twice the newest one-way queue from the sender | −9 | −6 | +1 |
| **Twice the excess of the sender's smoothed round trip over its least** | −18 | −10 | −1 |
| How late the last 32 generations came: the median | −6 | −7 | +11 |
| The same: the upper quartile | −20 | −11 | +11 |

Timing the generations, which [patience](patience.md) had expected to beat any floor, lets liars lengthen everybody's timeout. Added only to the patience it was safe, and traded about
1 % of the p99 for 1 % of the bytes, as a longer constant does. The round trip needs no new state, and a liar puts off only its own timeout, by 150 ms at most.

The producer now allows for the smoothed round trip too, before it takes a first hop for stuck and releases parity.

A hedge only from the second timeout would save 0.8 % of the bytes and cost 1.0 % of the p99, so an overdue block is still hedged. That now stops at the deadline, like the other rules that spend bytes on time.

## Real processes

On one machine, 40 nodes on 8 cores at 20 % loss with datagrams one by one, the shaper ran 170 to 560 ms late at its p99. Twelve runs of each build, in turns, received
1.38 times the block before (1.30 to 1.49) and 1.37 after (1.29 to 1.43). That is no gain that we can show. The mean p99 was 1.61 s before and 1.75 after, and the shaper was later in the second runs too, by 100 ms. The runs
scatter too much for us to say whether that is the build's doing. The second build also had [the small rules](small-rules.md#the-second-sweep) deleted.

Counters from ten runs of a near-final build show why a timeout cannot do more. A node timed out on 0.2 to 1.6 generations a block, which is under 0.01 of its bytes. It took 1.02 to 1.09 blocks in useful pieces,
since parity was released, and 0.12 to 0.16 in surplus pieces. Fifty nodes on those cores were 700 ms late, and received 1.5 with any rule but one that hedged less, which gave 1.43 in one run.

## The result

Against the stored baseline, over the suite's 216 runs, the p99 moved by −4 ± 2 ms and the bytes received by −0.9 %. A victim ringed by hostile nodes gained 84 ± 20 ms.
**Outages of 150 ms cost 30 ± 11 ms more.**

## What we got wrong

- We first counted a sender's stated backlog as a delay, like the queue on its link. Honest relays serve by priority, so a burst can wait far longer than the backlog says, and the bytes rose by up to 1.3 %.
  As an excuse it saves 1.4 % of them, for no time.
- With one patience for all, pauses cost 31 ± 9 ms. Two small rules took that back: a silent parent loses its stripe at once, and a node that others wait for has 60 ms less. The second is what the weight by subtree
  had been for, and needs no sizes.
- "At once" was too soon. In outages of 150 ms it moved stripes for nothing, and the p50 rose by 37 ms in all. Waiting for 180 ms of silence took 2 % off that p50 and p99, in 16 seeds, and
  moved those of pauses and power losses by less than their noise.
