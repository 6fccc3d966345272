# Slots that cannot be squatted

> **Partly superseded:** the producer's links (see [the producer's links](producer-links.md)), the surveys (see [the survey](survey.md)), and the thirteenth
> peer (see [twelve peers](twelve-peers.md)).

**Slots go by a stable matching on a cost that both ends work out and neither can lower.** With a fifth of the members dialling everyone, the mean node has 7.1
honest neighbours where it had 2.8.

**The problem.** With 60 diallers among 300 nodes the p99 was 2 to 13 s, and [two repairs had failed](eclipse.md) for no known reason.
All figures are simulated, with 8 MiB blocks at 300 Mbit/s and 30 % loss on the built-in map.

## Why the victims were late

We listed every node's neighbours as the first block began (seed 11):

| Links, as honest nodes held them | Honest | Hostile |
|---|--:|--:|
| Random, dialled by the node | 278 | 90 |
| Random, dialled by the peer | 278 | 299 |
| Near, dialled by the node | 98 | 806 |
| Near, dialled by the peer | 15 | 960 |

The mean node had 2.8 honest neighbours. Four had none, and took up to 6 s. In seed 12 the producer had two, and everybody was late.
Both earlier repairs had guarded the random links, which were the only sound ones.

A quota of outbound links, as in gossipsub and Bitcoin, was there already and did not help: 89 % of the near links that nodes chose
*themselves* led to diallers. A node dialled whoever claimed a vacancy, honest nodes were full of callers, and a dialler always has room.
Dropping idle neighbours only made room for the next. The wrong concept was that a slot belongs to whoever gets it first.

## The options

| Option | Verdict |
|---|---|
| Rings fixed by a hash, as in Fireflies | Sound, but blind to distance. It takes about six such links to leave nobody without an honest one, and we had three. Not built. |
| Keep whoever has been useful, as in Perigee | Nothing is known before the first block, and that block counts. The scores do this afterwards. Not built. |
| A stable matching on `hash × round trip³` | Built. |

Both ends work out the same cost, and neither can lower it: the hash is of their keys, and a handshake's round trip can only be made longer.
A full node takes a caller that is much cheaper than its dearest link. The four lowest hashes are kept at any distance, and those are the random
links. So there are no roles, quotas or second pool any more, and nothing drops idle neighbours.

| 300 nodes, 3 blocks, seeds 11 to 18 | p99: best | median | worst | `on-time` broken |
|---|--:|--:|--:|--:|
| 20 % diallers, before (at `b84c0eb`) | 2,008 | 5,623 | 13,383 | 8 |
| 20 % diallers | 638 | 726 | 791 | 0 |
| 33 % diallers | 749 | 846 | 996 | 1 |

In the run that broke, one node was late on two blocks, by up to 3.5 s. At 20 % the mean node now has 7.1 honest neighbours.

On the target with 1,000 nodes, over eight seeds, the p99 went from 624 to 630 ms (+6.6 ± 4.7) and the median from 566 to 563.
Three random slots in place of four gave 629. Seven scenarios of faults and attacks, eight seeds each, changed by +14 ± 12 ms in all.
One of those 56 runs broke `on-time`: a producer published 0.3 s after its restart and its blocks then left slowly, apparently by a false cut of its rate.
A node that returns with no disk has three neighbours within 250 ms, and one that finds everybody full has ten after 0.4 s, where it took 3.7.

## What it costs

- **A restart moves more links.** The returning node displaces its stand-ins, and they look for others. About 10 to 25 links change.
- **Forming takes longer**, up to 10 s where it took 3, and 40 handshakes a node where it took 14.
- **The graph follows from the keys.** Whoever picks twelve keys after seeing the roster can outrank everybody at one victim, until its scores
  or the eclipse detector drop them. Before, such keys could take all but the victim's own random picks.
- **A claim of need wins two slots,** and every dialler claims it. With one such slot the mean node had 8.0 honest neighbours,
  but honest nodes in a roster of 14 went on displacing each other.

## Making it settle

At first the graph was still changing after 10 s. Three rules ended that, and none cost an honest neighbour.

- A peer that has refused us is not asked again. It will call if it comes to want us, as in deferred acceptance.
- After three surveys that found nobody better, a node takes only free slots until it loses a link.
- A link must be eight times cheaper, not twice. At 400 nodes that left 2,900 departures in the first 2 s in place of 4,300.

## Shedding attackers sooner does not help

A fifth of 100 nodes were hostile, for six blocks. Shedding was the obvious answer to both kinds, and neither change was kept.

| `misbinder`, seed 11 | p99 | Worst downlink's drops |
|---|--:|--:|
| Unchanged | 862 | 12 % |
| A piece that is unrequested and bound to another manifest counts as eight useless ones | 987 | 15 % |
| So does one that is unrequested and comes before any manifest | 1,026 | 15 % |
| Such a piece does not count towards the rank | 908 | 24 % |

The second and third did shed them, within a block. They then had new neighbours within a second, and went on. The drops come from two or three of them
aiming their whole uplinks at one node, which needs no link at all. So `polite` cannot be kept against this, and we left it broken.

A `glutton` whose penalty grew with what it had taken was served just as much: the median honest node sent 3.65 blocks' worth against 3.58.
What it draws is set by its own downlink, for as long as it finds nodes that have not met it. It is served last, so the p99 was 720 ms either way.

The real reason that gluttons stayed showed only in a run of 60 blocks. Serving one last kept it under the share that counted as greed, so it was
marked in about one block of seven. Now a peer that is wasteful and admits to less than it took is greedy. And a first shunning lasts 3 minutes, not one, since
an attacker needs two to go through its pool. Among 20 nodes a glutton's last ten blocks fell from 7.4 times the block to 1.1.

## A thirteenth peer

Among gluttons one node exchanged a block with 13 peers. It had displaced a neighbour just as the block began, and still counted that one. Probably the newcomer, which could not
know, pushed to its new subscriber. Now nothing is pushed unasked over a link that was under half a second old at the publish, and that run holds.
