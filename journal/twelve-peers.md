# Twelve peers for a block, for as long as it is kept

> **Partly superseded:** what frees a place, and who is pushed to (see [unasked pieces](unasked-pieces.md)), and when the limit is waived (see [K9](bugs/k09-more-than-twelve-peers.md#the-waiver-in-steps)).

**A block has one set of twelve peers, which lasts while the window lists the block. `Transfer::admit` is the only way into it.** The
promise's own exception, a replacement after a fault, is now said on the wire and no longer guessed from the block's age.
This supersedes [the thirteenth peer](repair.md#the-thirteenth-peer). All figures are simulated.
[A later entry](unasked-pieces.md) narrows what frees a place, and who is pushed to.

## The problem

The limit was a state that a transfer was in: while live, while unfinished, for 2 s after its last progress, and for one further attempt.
Every breach fell in a time that the list left out.

- **Mix 2180731.** The producer stopped in mid-block. Node 18 gave the block up, and its peers were kept for one more attempt. An attempt
  that was not live passed them on to nobody. When the block came again 16 s later, one neighbour had been displaced, and the node dealt with 13.
- **`very-lossy`, seed 2.** Nodes that had never been down pulled blocks older than 4 s from new neighbours. A stored block was served to anyone, and four nodes had 13.

## What we chose

The set goes back to the window whenever a transfer ends, and every new transfer takes it, one that is read from the disk too. A neighbour
that is not admitted is not a peer, so the second set, `excluded`, and the tests against it are gone.

A server cannot know who was away. So feedback has a bit, *recovering*, which waives the limit at both ends once the block is not live. A node sets it if
it never saw the block live, wants it by hash, or has had nothing of it for a second.

| Other options | Why not |
|---|---|
| No exception | A restarted node's new neighbours may all have twelve, and it would never catch up. `catch-up` comes first. |
| Only the asker limits itself | It cannot see that a new neighbour already has twelve. |
| A place is never freed, even if unused | Simpler, but a node that has lost all its neighbours would be refused by all the new ones, even for a small block. |

None of those was built. Our first version also waived the limit between two nodes that both lacked the block. When a producer died in mid-block everyone was stuck, and they took each other on for nothing.

Mix 2180731 now holds, as do 100 fresh mixes of the second edition. With that first version, nine cases of the regression suite with faults and attacks, 72 runs, moved the p99 by -0.2 ± 3.0 ms.

## The last resort

Five runs broke the limit at `2d855ab8`, and one of them failed CI. Their records showed two causes.

- **A polluter moves on.** Its neighbours cut it off in mid-block. When the block stops being live it asks all its new neighbours at once, and the full ones serve it although others have room.
  That was `showcase.toml` and two runs of the regression suite. An honest node that loses its neighbours sends the same packets.
- **A producer spoils its own block.** Everybody is stuck on a `framer`'s or a `trapdoor-forger`'s block for a minute, and claims the waiver from each new neighbour.

| Rule | Why |
|---|---|
| A newcomer gets the place of a holder that exchanged nothing, even while the block is live. | Only 40 % of the nodes had really used twelve places. |
| A link gets no waiver in its first second. | Neighbours with room serve it first. |
| A node that has had peers for a block tries those for a second, even if it seeks the block by hash. | Readiness seeks a framer's blocks by hash. |
| A forged block gets no waiver unless it is sought, and never from its producer. | More peers are no cure. |

They cured the showcase, and **little else that we could measure.** With four polluters among 18 nodes 2 of 30 seeds broke before and after, and with three among 30, 1 before and 2 after.
In those four the thirteenth place was the producer's, which gets no pieces and so cuts nobody off, and most other members had cut the polluter off.
The framer still broke it on one seed of two. To refuse there could leave a node without a confirmed block, so we did not.

## What remains

- A node that is stuck for a second on a block older than 4 s counts as having had a fault. The checker does not agree if the node was never down,
  so a badly overloaded node can still be somebody's thirteenth. The alternative is that it never gets the block.
- A count of bytes from outside cannot judge the limit. Padding, and pieces of other blocks, rightly go to a neighbour that joined during a block. We left padding
  alone: it carries nothing of any block, and a new link needs its rate measured.
