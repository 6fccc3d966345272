# A producer sends again what it signed during an outage

> **Partly superseded:** the rule for when a block is sent again (see [overload](overload.md)).

When a producer's links come back, it sends each block that most neighbours lack down the trees once more, newest first, in the pauses between new blocks. This widens the
rule that did so for one block after a restart. All figures are simulated, at the target.
[Overload](overload.md) supersedes the rule for when it does so, and has the cure that the last paragraph owes.

## The problem

One random draw in about 200 left blocks undelivered 40 s after the disturbance had ended. In draw 150 every link lost everything for 18 s. A sole producer goes on signing then, and answers
`unconfirmed`, so it became the only holder of nine blocks. Its neighbours learnt of them from its inventory, and fetched them by catch-up. That pulls only from those who hold a *whole*
block, so all twelve took their own copy of each from one uplink: 108 copies, at 0.35 s each. The load made its queue drop a third, and new blocks waited for up to 8 s.

## The options

| | Why not |
|---|---|
| Refuse to sign with no neighbours | Links take 1.5 s to end, so a block or two is signed all the same. And `unconfirmed` is the documented answer. Not built. |
| Let catch-up pull from those who hold part of a block | All would still ask the producer for the same generations first. It would need rarest-first, which the trees and seeding already are. Not built. |
| **Send them live again** | |

The rule needs no notion of an outage. It applies to a block that was listed before the oldest present link came up, which covers a restart too. Our first version stopped at the first such block that most neighbours held, and so did nothing
when the last one was still live at the end of the outage.

## What it measures

24 nodes, and the producer's line loses everything for 15 s. Three seeds:

| | Before | After |
|---|---|---|
| From the end of the outage until every node has every block | 37 s, 39 s, and not by the end of the run | 8 s each |
| Sent by the busiest node, over the blocks' size | 6.9 to 7.7 | 2.4 to 2.5 |
| The slowest new block from 6 s after the outage, ms | 699, 698, 681 | 683, 1,124, 903 |

A new block can find an old one on the uplink, and waits for it. A majority of new neighbours that lie about lacking blocks can make a producer send its window once, with the same effect.

Neighbours still fetch by catch-up the blocks whose turn has not come. We tried not serving those meanwhile. It brought one test's seed under a bound on bytes that had been set from a single run,
and gained nothing over 15 other seeds, so we replaced the bound and left the rule out. The new bound is looser, about 3.8 times the block against 3.0, and the old one is still owed a cure. Of those 15 seeds, 14 have every block within 9.4 s of the outage's end, and one takes 14 s.
