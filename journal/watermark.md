# One watermark

**A node says only what it knows: which heights it has delivered, and which it never will.** Its watermark rises by its own retention and its own
host's position. The store derives each `gap` from the pruning that causes it, in the same write. This supersedes the gaps, skips and doubts of
[the window](window.md), and the borrowed position's part in pruning in [the position](position.md).

## The problem

0.2.0 had four verdicts on a missing height: `gap` after 20 s, `skipped` after 20 s, a doubt that turned skips back into gaps, and a 410 after 2 s
without an offer. Each was a timer standing in for knowledge, and each was seen to be false:

| Verdict | How it was false |
|---|---|
| 410 after 2 s | A node short of CPU failed its own tries, and blamed the holders. The patch for that (`97041f8`) did not hold under overload. |
| `skipped` | In fault mix 92002087 a node called a delivered block skipped. The checker had an excuse for it. |
| `gap` | It was not final, so a client could do nothing with it. |

Worse, retention counted blocks up to the *borrowed* position, the median of the first three neighbours to answer. Two members claimed 2^41, one sent
250 headers near 2^40, and a restarting node deleted everything that it had (`scenarios/attacks/eraser.toml`). Our own test,
`lying_neighbours_close_no_height`, *asserted* that the floor rose to the host's position. We had guarded the heights above the position
and not thought of those below.

## The rule

1. Only blocks up to the host's position count towards `retain_blocks`. The watermark is the oldest block that stays.
2. A pruning records a gap for each height that it passes undelivered, but for those that a sole producer's header excludes.
3. A gap's record raises the floor by itself, so a crash that keeps the gap and loses the pruning cannot reopen the height.
4. A 410 comes from the durable floor, and not from the mesh's, which is a sync ahead.

## A node that has no position

Such a node cannot tell a runaway from a later time, and cannot keep everything. These were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Never prune without a position | Producers that trust each other, and plain relays, would stop after a window and a half. |
| Prune by the median of a full set of neighbours, counting absent ones as 0 | Three nodes of which one is down would never prune. |
| Wait ten seconds after the start, and then go by the median | The same two liars are the majority again after any pause or partition. |
| Wait only after the median leaps | Liars can creep up by a horizon with each frame. |
| Store the position on disk | A position that is far too high would outlive the restart that cures it today. |
| **Go by the lowest median of the last whole ten seconds, and remember on disk that the host gives positions** | Chosen. |

A node that has once been given a position therefore never prunes on anybody's word. One that never has trusts the producers, as it always did, and its
neighbours can only delay that. What remains: among several producers, a node that has *never* been given a position can have its watermark pushed far ahead, by a hostile producer and
most of its neighbours lying for ten seconds. That is a wiped node whose host is slow to speak, but also a plain relay, or one on its first start after 0.2.0, and those two lose the blocks
that they hold. Give every node the position, or put a clock in the roster.

A review then found two more ways in, each now with a test. After a restart, a sole producer's headers pruned past the position that the host had given before. And the note that a position
had been given was dropped when 96 MiB waited for the disk.

## The price

A client learns of a lost block a window later, about four minutes at the target, and not after 20 s. Until then it gets 404. Among several producers a turn that
nobody took is now a gap. Both are what the node really knows.

We missed one use of the deleted doubt: it also ended the belief in a neighbour's offer. In the audit a `poisoner` went on offering 23 heights that everyone
else had pruned. As the oldest they took every fetch for 36 s, and a wiped node caught up in 72 s on one machine. Old blocks are now fetched in the order of their failures.
That gave 35 s, but the liar's offers still held the watermark back, so those heights got no gap. After one try, only the offers of most neighbours now keep such a block.
