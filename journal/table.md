# One table of blocks

**One table, keyed by the signed header, holds every block that a node has a use for. An entry has one state, and the downlink goes by one priority.**
It replaces the window, the map of transfers, catch-up's view of both and the layer that kept them in step. It is easier to follow and it is no shorter.
This supersedes the parts of [components](components.md) about `Blocks` and `Context`, and the rivals of [blocks by hash](by-hash.md).

## The problem

A block's state was a `State` in the window times a `Stage` in its transfer, and `Blocks` existed to keep the two in step. `mesh.rs` reached through its
open fields 73 times. The window was keyed by height, so a second block for a height was a flag on the transfer, tested in five files. 37 functions took a `Context`
that lent them everything, and two of them changed what its comment said that none did.

## What was chosen

- An entry is `Missing`, `Open` or `Held`, and `Open` *contains* the transfer. "Fetching without a transfer" can no longer be written.
- Its role says why it is there: wanted, cancelled or unlisted. A rival is an unlisted entry. So is the node's own block until the disk has saved it, which had been a third case.
- The table calls nobody. It queues changes, as the overlay does, and `Mesh` passes them on. `Context` is gone: a part gets the neighbourhood to read and an outbox to fill.
- `Priority` is one enum: live, sought, newest, early, old. It orders both the next fetch and each review of requests.

Behaviour changed in five small ways, each of which removed a case:

| Before | Now |
|---|---|
| A block that had come whole by hash was thrown away when its header was listed, and fetched again. | It is stored. |
| A neighbour's request by hash undid the host's `cancel`, and the block was delivered. | Only the host's own request does. |
| A block could be evicted while the disk was storing it, which needed a state of its own. | It stays, and takes no room. At most 192 are being stored at once. |
| The window was trimmed in four places. | When a block opens, and at each upkeep. At the upkeep alone was a mistake: a client saw a delivery before the 410 that it causes. |
| Readiness had its own test for a trickle of pieces. | An overdue attempt counts as failed. Most neighbours' offers already protect a slow node. |

## What did not work

**We expected 2,400 lines to become 900. They became 55 more.** Nearly all of the old code was policy, each rule with an attack or a promise behind it and a test that fails
without it. The plumbing that went was about as long as the argument lists that replaced `Context`.

The estimate also assumed that the search would go: a node that is asked for a block would simply want it too. That spreads every block that anyone asks for to the whole mesh, or stops
at the neighbours. A query has no header until somebody offers one, so it cannot be a row of this table either. The search stays, as a way to find holders,
and opens its block in the table like the rest.

These were weighed by argument and not built:

| Option | Why not |
|---|---|
| Send each search's state every 100 ms, in place of counted repeats | Six fields fewer, but five times the frames for each flood, which hostile members can start at will. |
| One budget for reading the disk, for queries and for requests | A lookup is usually free and must be quick. A load is 8 MiB. One limit is too tight for the first or too loose for the second. |
| End every overdue attempt, and not only one that keeps another producer waiting | A slow line would lose what it has gathered. |

Over the suite's 216 runs the p99 moved by −1.2 ± 1.3 ms (simulated).

**One entry for both roles opened a hole.** A block of an unknown producer could be a rival, but never live. Now that a listed entry shares its transfer with a search, a neighbour could open
a former producer's block by hash and then announce it, and the node panicked. A review found that. Only a wanted block of a known producer now goes live.

## Heights

`Height` is now a type in the mesh and the transport. The compiler found no place that had mixed a height with another number. The price is a conversion wherever the
node's log or the lab's records meet the mesh, and a changed field in `BlockName` and `Header` for embedders. Calls still take a plain `u64`.
