# Epochs: one set of witnesses in office

**Conclusion.** One weighted set of witnesses is in office at a time, and it changes as in Vertical Paxos: a quorum of the old ones stop, and each new one copies
from those. That removed the wrong answers around changes of the roster as a kind. It costs availability, which [the last section](#costs) counts.
[The witnesses' page](../docs/guarantees.md#confirmed-blocks) has today's rules.

## The problem

In 0.3.0 each producer had its own witnesses, and each node took them from its own roster file. Two files meant two juries, whose quorums need not meet.
Five rounds of patches (former juries, "in touch", counts of seats in each answer) each left another order of reloads that gave two 201s or a false 404:
[T14](bugs/t14-one-edit-swaps-the-jury.md), [T15](bugs/t15-old-roster-makes-a-minority-enough.md), [a hidden witness](bugs/hidden-witness-swaps-the-jury.md),
[the next term](bugs/island-denies-the-next-terms-blocks.md) and [the upgrade](bugs/t21-upgrade-denies-the-last-block.md). Empty disks also [voted at once](bugs/a02-empty-disks-vote.md).
On that code 24 of 199 seeds of [the roster mixes](roster-mixes.md) gave a wrong answer.

## Options

| Option | Why not |
|---|---|
| More patches to the juries | A node cannot know of a roster that it has not loaded. Only the old witnesses can tell it, so they must stop first. |
| Signed certificates of each handover | A node would need the whole chain of them, and 43 signatures each. Posts over authenticated datagrams show as much to a node that is running. |
| A new witness closes every height up to the newest | Simple, and needs no names. But the blocks in flight at each handover would get 409, and stakes change often. |
| An id for each disk, so that others see a lost one | It finds empty disks and no old ones, and the ids would need a quorum of their own. |
| No receipts after any restart until the witness has copied | A rolling restart would stop the 201s, and a restart of all could never end. Only its *answers* wait until it has caught up. |
| Epochs in memory for a bare `Transport` | Each restart would be a lost disk. It has no epoch, and no stake. |
| Seats by systematic sampling along the sorted stakes | It is exact, but one member that moves its stake shifts the seats of all after it. Sequential Poisson sampling (Ohlsson, 1998) gives each member its own draw. |

## What the first design got wrong

A model of the rules passed 5,100 histories before any Rust was written. These faults were still there. The first was found by extending the model, and the others
by the mixes, by real processes, and by a reader who set out to break the code. `control_plane/breaches.rs` has that reader's stories.

| Fault | Kind | Cure |
|---|---|---|
| A witness with an empty disk took office on the word of "over half", who could be empty too. It broke 66 of 300 histories. | Lost block | Sound disks must meet every quorum, of the predecessors *and* of the epoch's own set, unless nothing has been confirmed yet. |
| One member of ten took the network over, because it had been a third of the parent's set. | Wrong epoch | Predecessors have no say once the node has seen the epoch in office. The disk keeps that. |
| A large newcomer, or a large staker with a lost disk, founded a second epoch on a connected network. | False 404 | A founder asks eight members beyond its wish, listens for 1 s, and counts those answers by heads. |
| A witness that had just started, with an old disk, voted at once. | False ready | A node that has caught up counts only voters that have. |
| A handover went to a newcomer with an empty disk, who then could not catch up. | Stall | The newcomer counts only once it has caught up. |
| A liar's early block, a cancelled block or a disowned one was an objection that no third backed. | Stall | A signed header backs it too. After 45 s a witness closes up to 256 such heights anyway. |
| "Most of the others" waited for ever for a small silent rest. | Stall | Under a third may stay silent. |
| Each handover made all nodes unready. | Pause | The former witnesses' last read counts until it is stale. |
| Two shapes of three members could no longer spare one. | Stall | Of three members none is left out, and one of two other witnesses suffices. |
| A node that goes by its lot never asked the seats for names, and lacked a cancelled block for 16 s. | Unready | It reads the seats whenever the lot does not vouch for it. |

Our wrong guess was that a passing model meant little was left. The model has no time, so it could not show a stall, and most of these are stalls.

## Costs

| | 0.3.0 | Now |
|---|---|---|
| Receipts for a 201 among over 64 members | 40 | 43 of 64 seats |
| Receipts from a list of 6, 9 or 12 | 4, 6, 8 | 5, 7, 9 |
| The first start of a network | Most members | Over two thirds of the stake. Of three members, all. |
| A third that is gone for good | Edit the roster | `rhizome roster refound`, on the operator's word |
| A third or more leave, or newcomers would be a quorum | One edit | Two, with `stake = 0` between |
| A witness with an empty disk | Votes at once | Counts as down until it has copied |
| A hidden producer | Any sentry | A public one |
| A change of witnesses | No pause | 201s and 404s pause. Blocks flow. |

The pause, simulated by `pause_of_a_handover` in `control_plane/breaches.rs`, until a quorum of the new witnesses are in office:

| Witnesses | Window | One page of names at a time | [Many pages at once](bugs/long-window-slows-a-handover.md) |
|--:|--:|--:|--:|
| 64 | 128 | 4.2 s | 0.9 s |
| 40 | 512 | 5.8 s | 0.9 s |
| 4 | 4,096 | 8.8 s | 3.4 s |

The last is marginal: the former witnesses' word lasts 3 to 5 s, so over long round trips a node can be unready for a moment.

Delivery is no slower. `devnet --nodes 40` ran on 32 idle cores, in turns, four times each, and held every promise each time. The simulated row is one run of
`sim --nodes 3000 --blocks 10 --block-size 1000`, whose blocks are so small that nearly all datagrams are control.

| | `9de79311` | `00fac23e` |
|---|--:|--:|
| Real: p99, ms | 692, 673, 672, 670 | 672, 664, 675, 683 |
| Real: the median node's CPU for a block, ms | 307, 311, 307, 311 | 323, 318, 314, 322 |
| Simulated: datagrams in 39 s | 61.3 million | 66.2 million, 8 % more |

Over the 216 simulated runs of the regression suite, the p99 went from 663 to 662 ms. Two things got worse, and we recorded a new baseline with them, neither traced.
Beside a producer that signs rivals, nodes send 5 % more, probably since they now [fetch the block that most hold](inquiries.md). And 7 runs have [over twelve peers for a block](bugs/k09-more-than-twelve-peers.md), where 2 did.

The CPU for a block rose by about 4 %. We did not find out which change between the two commits that is.
