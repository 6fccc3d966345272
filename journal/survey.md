# One survey of strangers

One survey, in rounds of 600 ms, now does what discovery, reconnection and eclipse detection did with three timers and three lists. It takes 97 lines and four
tuned numbers less. It never ends, but a settled node gives strangers only free slots. Ranging stays apart. This amends [neighbours](neighbours.md) and [eclipse](eclipse.md).
All figures are simulated.

## The problem

Four parts probed members that are not neighbours, each on its own clock, and each echo was shown to all four. A lost neighbour could be on two lists at once, with
two rules for dialling it. Nothing was broken, but nobody could say from one place whom a node would probe next.

## What a round probes

| Whom | When | Replaces |
|---|---|---|
| lost neighbours that would get a slot | for ten minutes after the loss | a list of 24, with its own interval and head start |
| up to 60, the most promising first | while short of neighbours or of a route, and for three rounds after a change | discovery, with its pauses and their doubling |
| 12 witnesses drawn at random | while it has a free slot, or gets no blocks | the eclipse poll, and the slow search for a last neighbour |

Being lost is now a fact in the pool, beside the round trip and the refusals. A partition is what the last wide round showed, and no longer a belief with a timer.
A round is shorter than the old poll, so an eclipse takes two in a row: a block that the witnesses have just received must have time to arrive here too.

## What failed

We first dropped the notion of a lost neighbour from the steady state, and let a settled node go on probing and dialling *anyone* who would displace a neighbour.
The random links that a partition cuts are the cheapest, so it healed in 450 ms with no rule of its own. But the graph never came to rest. Each swap frees a slot
elsewhere, which sets off another: among 400 nodes 223 more links changed after the tenth second, and among 3,000 nodes 1,219. The tests demand none, since a change disturbs the trees.
A stable matching exists, but reaching it is not worth that.

So a node that formed its links during a bad spell keeps them until one is lost. [Penalties](penalties.md) replace a neighbour that is slow.

## What was not folded in

Ranging probes producers, which need not be candidates, at a rate that is bounded over the whole roster and not by the node's needs. Scores stay in the mesh, which alone knows blocks,
and reach the overlay only as the order to shun a peer.
