# A slow node made itself slower

**A node that falls behind keeps the part of a block that it has, for up to 30 s, while a peer has the rest. It keeps its neighbours too, while useful pieces fill its downlink.** All figures are simulated.

## The problem

In `very-lossy` six nodes lose 55 % of their packets, and some got hardly any blocks. Seed 2 showed three mechanisms at node 68.

1. **Congestion control took the loss for a full line.** The loss began with the first block, so the node was never idle again, and its baseline stayed at 16 to 24 %. The
   downlink's limit fell from 73 to 7 Mbit/s on a line of 300, while the loss never changed. That is the first cause, and belongs to [congestion](congestion.md).
2. **The node threw away what it had.** A block over 4 s old gives way to live ones, and a block without progress for 4 s was given up. So the node's own
   priority stalled a block, and its own timer then discarded it. Block 14 had 168 of 205 generations, and started again from none.
3. **The node took itself for eclipsed,** since no block arrived while live. It dropped a neighbour every 2 s, with the requests that were on that link, and shunned it for three minutes.

The last two need no loss. Any line that is too slow for some seconds starts them, a producer's too: mix 93000277 discarded eleven transfers that way.

## Keeping the part

A stalled block *waits in line* if some generation is complete and a peer reports having the block. It then gets 30 s in place of 4. Such a node does not call itself
[recovering](twelve-peers.md) either, as a thirteenth peer would be no quicker.

| Other options | Why not |
|---|---|
| Never give up, and evict for room alone | Only a new attempt drops the wrong one of two manifests. |
| Stop the clock while the block gives way | The queue may be at the sender, where the node cannot see it. |
| Wait as long again as the attempt has run | Block 14 had run for 4 s. |

A liar gains nothing by it: a trickle of pieces could already keep an attempt open.

Our first version waited with the wrong one of a `framer`'s two manifests too. For 30 s the node refused its honest neighbours' pieces, and expelled one as useless. A refused piece now ends the wait.

With a producer cut to 12 Mbit/s, five blocks of 4 MB and twelve nodes, three of eight seeds never finished one of the blocks, and the producer sent up to 108 MB. Now all eight finish, with 47 to 62 MB.
Where both finish, the mean delivery is about 50 s into the run, within 4 s of each other.

## Keeping the neighbours

An eclipsed node receives little, and a slow one all that its line can take. Congestion control already knew which, so the detector now starts its wait again
whenever useful pieces fill the downlink. We did not use "any generation has arrived": attackers around a victim could then starve it with a trickle.

## Both together

Three of 24 nodes had a downlink of 10 Mbit/s for 24 s, under a block of 4 MB every 2 s.

| | Transfers discarded | Neighbours dropped | The most that a node received, in blocks | Promises |
|---|--:|--:|--:|---|
| Before | 74 | 36 | 1.54 | `neighbours` broke |
| After | 0 | 0 | 1.34 | held |

Eight fresh seeds also discarded nothing, dropped nobody and held every promise.
