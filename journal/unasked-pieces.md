# Who may be sent pieces unasked, and what frees a place

**A node's own set of peers was sound. The limit of twelve broke because *other* nodes pushed pieces at it unasked, and because an opinion
counted as a fault.** Now one set, fixed when a block goes live, says who may be pushed to, and only a dead link or a cut-off frees a
place. The checker counts an outage as a fault. One waiver remains, for a block that has stalled. This extends [twelve peers](twelve-peers.md). All figures are simulated.

## The problem

At `6d0754d` the limit broke in 2 of 13 runs of the target at 3,000 nodes, and in 92 of 5,000 [draws of disturbances](disturbances.md). We logged every
admission, waiver and departure, and found five mechanisms.

| Seen in | Mechanism | Cure |
|---|---|---|
| The target, Singapore, seed 903 | Node 1687 linked with node 691 at 0.37 s into the block, and made it a parent. Node 691 had twelve peers and refused. At 1.2 s a parity generation climbed to that parent. Only subscriptions checked a link's age. Climbs and stand-ins did not. | All three ways of pushing read `Availability::expecting`. |
| Draw 2247 | A producer sent a block again 1.4 s after its first try. That dated the block anew, so links from the meantime seemed older than it. | A block is new only if it was not listed before its birth. That replaces a limit of 2 s. |
| Draw 2191 | On lines of 1 Mbit/s honest nodes expelled each other, and each expulsion freed a place. | An expelled peer keeps its place. So does one that was silent for 700 ms and then closed the link. |
| Draws 2063, 2182, 102476 | A starved node's links timed out. Its neighbours replaced it, and it caught up from new ones. | None: that is a replacement after a fault. The checker now knows. |
| Draws 2102, 2260, 2626 | A node had had nothing of an old block for 1 s, and took it from a thirteenth peer. | None: see below. |

For the target we had suspected a shunned neighbour or the waiver, and both guesses were wrong. Sydney's seed 904, and seed 11 of
`partitions-and-pauses`, no longer failed at `1850b35`, so we do not know which mechanism was theirs.

## What the checker allows

An *outage* is a link that a node gave up for dead, if in the 2 s before the lab had starved either end, or had put the loss, a burst or a
rate between them outside the envelope. It excuses the lost peer at that node, and, if the disturbance was that node's own, the node at the peers that it turns to afterwards.

| Other options | Why not |
|---|---|
| Count every disturbance as a pause | Records give the loss of the worst link, so any brownout would excuse every node. |
| See the silence on the wire, without the node's word | We built that first. A link also dies when a few pieces pass but no report does, as behind 3 Mbit/s in draw 3112. |
| Never free a place | A node whose peers all crash would get nothing until the block is 4 s old. |

## What remains

The waiver for a stalled block. Links that end in good order can leave a node with twelve places that belong to former neighbours, or leave the only holder
with no peer of its twelve. No rule that keeps the limit can then bring the block, and the node cannot tell that from a mesh that is merely slow.
We kept the waiver, since `catch-up` and `on-time` come first. The checker does not excuse it, unless a link died too.

Of 2,000 fresh draws, 210001 to 212000, three broke the limit, none of them inside the envelope. All three used the waiver, on a block over 4 s old:

- 210599: the only holder was a producer with 2 Mbit/s.
- 210724: a node restarted 0.3 s before the block, and all its new neighbours had twelve peers. The checker excuses it only if it was down after the publish.
- 210905: a simulated node pays for a starved turn afterwards, so its links died 2.2 s after the lab had given it its cores back.

Draws 2102, 2260 and 2626 had lines of 4 Mbit/s or less, or a node with a twentieth of a core.
