# The position

> **Partly superseded:** skips (see [the watermark](watermark.md)), and the borrowed position (see [bulletins](bugs/c01-position-decides-what-a-node-learns.md)).

**The host tells a node how far the consensus has got.** Headers far beyond that position wait, and no height above it is closed. That one number replaced 900
lines of guesses.

[The window](window.md) tried to find the present from headers alone, and proved that this cannot be done. What remained were guesses: a
crowd of producers, a frontier, a credit for each producer, a watermark for each seat, five kinds of claim to a place. Together they were
900 lines, and an outside review broke them three ways. One producer that published true blocks for its coming turns had the whole
mesh carry them. A few duds turned everybody's trees towards the wrong producers. A third of the producers moved the present.

The guesses all stood in for one number that every validator already has. So the host now gives it, and they are deleted.
[The guide](../docs/embedding.md#several-producers) says what a user sees. All figures here are simulated, one seed each, at 30 % loss. Those from before are the review's.

| Scenario | p99 before, ms | Now |
|---|--:|--:|
| `spammer.toml` | never: 80 of 342 deliveries | 638 |
| `hopper.toml` | up to 2,047 for a block | 642 |
| `a-third.toml` | two of eight blocks lost | 212 |
| `hostile-third.toml`: 1,000 producers, 333 of them hostile | not run | 708 |

## One floor

Watermarks for each producer existed so that a runaway could close only its own heights. With the rule that the floor never passes the
position, a runaway closes none, and one floor is enough. It also needs no thought when the roster changes. The price is that
several producers without a position must trust each other. We kept no guess for that case: a defence that holds against one attacker and not
against three is worse than a plain statement.

Two things had relied on the old reserve of places without saying so.

- **Backlogs.** One producer's overdue blocks could close another's while those were still spreading. Among several producers a
  block now pushes out an older one only after 2 s, for up to 32 blocks.
- **Skips across a partition.** The other side's headers used to be listed below the window's edge, which showed that skips had been
  gaps. Now those heights are closed, so the node remembers its skips. It turns them into gaps if a neighbour lists one, or if it learns of two
  blocks that the next producer knew nothing of.

A hostile producer's blocks now take places among the `retain_blocks` like any others, since nothing tells them apart. With a third
hostile, 128 places leave 85 honest blocks. The checker had assumed that only honest ones count, and now counts hostile turns too.

## How a header waits

Dropping it would be simplest, since neighbours repeat a live header and list it afterwards. But the sender takes silence for deafness and
replaces the node, and a node whose judge puts off every header would never be synced. So a waiting header is kept, with the neighbours that
showed it, and a live one is answered with "nothing, and no requests". Neighbours are not scored on a block more than half a horizon from the position,
because an honest one whose host lags a little would look like a withholder.

A producer's own headers never wait, and it asks for every listed height that it may sign. Otherwise a producer with an empty disk and a
stale position could sign a height again. It may also sign beyond its own horizon, so that a client need not order its two calls.

## A node that comes back

Its consensus may not know the position until it has seen blocks. These were argued through, and the last was built.

| Rule | What is wrong with it |
|---|---|
| Take any header until the host speaks | A runaway beside the node closes its window for good within two seconds. |
| Take nothing beyond the last position | It crawls a horizon at a time, and is stuck if it was away for more than a window. |
| Take a height that most neighbours list | Nodes then list it in turn. With a third hostile, a node has a hostile majority 7 % of the time, and that spreads. |
| Go by the median of what the neighbours' own hosts said | A hostile majority can still lie, but the lie goes no further. |

So that even such a majority does no lasting harm, a borrowed position decides only what is fetched. The floor follows the host's own
word, and what is fetched above that is bounded. Borrowing ends once the host has caught up with the neighbours. At first "within a horizon" was to be
enough, but with a small window a wiped producer could then miss that the mesh had left a height behind.

The first 300 fault mixes of the fourth edition found two faults in this.

- **Most nodes restart together.** None then has a position, which looks like a network whose producers trust each other, and a runaway closed
  a node's window before its client had spoken. So for 10 s after its start a node that sees no position closes nothing. Waiting
  to *fetch* for that long would have made blocks late in networks that have none.
- **An early header is no witness.** Its `previous` knows nothing of the blocks that come below it later, and a node that was away for those called
  them skipped. After an absence, inventories are a second witness for the last horizon of headers.

## Sharing

The plan was fair queueing between producers. The position makes that needless, and it would have been worse: with a third of the
producers hostile and a horizon of 16, an honest block would share the uplink with five others. Each height has one producer and the position opens one height
at a time, so every producer gets one block for each turn, of the links, the disk and the log alike. What is left is the order.
A live block goes back in the uplink's queue by 200 ms for the first height that it is from the position, by 2 s for each further one, and by 60 ms for each MiB. The same orders requests, and the distance orders evictions.
The distance is fixed when the block begins, so that an honest block does not lose its place because the consensus has moved on.

`crowder` and `latecomer` were written to attack this. The second is the worst case: its block is as near to the position as the honest
one, and begins at the same moment. The first rule was 1 s for each height and nothing for size. But a leader learns of its turn before the others,
so to them its block seems a height early, and it queued behind all 16 MiB of the late one. Among 12 nodes whose clients lag by up to 0.5 s,
five seeds of six had a p99 of 1,465 to 1,565 ms. Size alone changed nothing. With a height worth less than twice the size, all six are at 618 to 672 ms.
But with only 200 ms for every height, fifteen `crowder`s in a row outranked the honest blocks that came after them, and the p99 was 3,071 ms. It is now 1,219.

## All publish at once

Fifty nodes that each publish 32 KiB twice a second, at 1 % loss, lost 7 of 24,500 deliveries. Memory held 48 blocks, which was half a second, less
than a repair across an ocean. Letting stored blocks go before unfinished ones seemed to make it worse (76 lost, but other changes came with it). A block of under four generations
now counts as part of one, and none is lost. Making room for each expected producer's trees meant that none stood long enough to be used, so trees that were expected
within the last second stay. That took the bytes received from 5.3 times the blocks to 3.0. Most of the rest is adverts and feedback.

## The horizon

It is how far a host may lag before blocks wait for it, and how much a hostile producer can send early. Sixteen is half a minute at the
target's pace and 4 s at a block every 250 ms. It is in heights and not in blocks, because only heights are known before a header is taken.

## What is left

- In the fourth edition of fault mixes, `polite` breaks in some runs: a downlink drops over 10 % while hostile blocks of 16 MiB pass. The order of
  blocks is kept by each sender, and a receiver does not hold a far block back while a near one arrives.
