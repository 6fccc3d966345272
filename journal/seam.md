# Orders and reports

**The mesh no longer reaches into the multicast.** It gives orders, drains one queue of reports, and reads transfers that it cannot change. The compiler enforces that.
No run hash changed, and a simulated run takes 0.08 % more instructions.

## The problem

`Multicast` had ten public fields. The mesh queued frames in its uplink, built its jobs, matched on their results, and called the mutators of its transfers. So every change to the data path
was also one to the mesh, and two people could not work on the two. The crates below also held the chain's types, such as `EpochStatus`, `Recovered` and the rules of retention.

| Lines in the mesh, without tests, comments and imports | Before | After |
|---|--:|--:|
| Name a field of `Multicast` | 297 in 22 files | 0 |
| That, or use `Uplink`, `Output`, `Neighbourhood`, `Intake`, `Task`, `Outcome` or a mutable transfer | 472 in 38 files | 0 |
| Name `Transfers`, `Transfer` or `Assembly` at all | 244 in 26 files | 176 in 25 files, all to read |

The counts are by regular expressions. `Multicast` has 96 public methods now, of which about a quarter are for the driver and only pass through the mesh.

## What moved

| Down, into the multicast | Up, into the mesh |
|---|---|
| The plan of a block: width, parity and pace | `Config`. Below it is `Settings`, with what links and trees need. |
| An own block's material and commitments | `Event`, `Recovered` and the queue of events |
| The results of jobs | `NotReady`, `PublishError`, `Status`, `EpochStatus` |
| Neighbours that come, go or are cut off | Conflicts and evidence |
| A frame's rations, and pieces that overtake their header | |
| The pacer and windows of pulls. The fetcher only ranks blocks, and says which give way. | |

`has_caught_up` and `stuck` went from the fetcher to readiness.

## Designs that were weighed, and not built

- **Orders as an enum in a queue,** as between quinn's endpoint and connection. The table needs an order's effect in the same call, as when it opens a block and then loads it. Both halves run on one thread, so methods do.
- **A snapshot of each transfer's progress,** in place of borrowing it. The mesh looks at hundreds of transfers at each upkeep of a fast chain, and would copy some twenty values of each.
- **A generator of its own for the mesh.** It still draws from the multicast's, through `Links`, because another would reshuffle every seed.

One call still goes up for each useful piece, to count it for the fetcher's windows. Adding the count up below would round differently, and so might change runs.

## The proof

Twenty-six simulated runs have the same hash before and after: 18 fault mixes of editions 2 to 7, two runs with hostile nodes, one of them with real arithmetic, and six scenarios cut to 24 nodes.
Under `cachegrind`, 16 nodes with two blocks of 8 MiB and no payloads took 13,416 million instructions before and 13,427 after, in the development profile. Times on that busy machine varied by a fifth, and showed nothing.

## The lab's circle

In the lab, 72 files imported each other in one circle. The plan used the link model, the checker and the records, and all of those used the plan's `NodeId`.
The shared terms are now in `terms.rs`, the link model's settings are part of the plan, and `conclude` has left the report. Twelve files remain in three circles: seven of the checker, three of the scenario and two of the recorder.
