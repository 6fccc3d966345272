# A new roster is prepared off the packet thread

**Among 30,000 members, a reload holds a node up for 15 to 49 ms, from 66 to 163.** Those are real processes on two busy cores, where a request waited up to 53 ms without any reload.

## Where the time went

By `perf`, in a release build of the old code, the packet thread spent about:

| | ms |
|---|--:|
| Renumbering the roster, once for the trial and once for the change | 55 |
| Judging it against the log and the epoch | 25 |
| A hash for each member, to find the node's pool | 12 |
| Another, to draw the witnesses | 5 |

The caller's thread, which in a node serves the API, then copied the roster and compared it with the old one.

## What changed

- The packet thread hands out its settings, another thread makes their successor, and the packet thread takes that only if the old ones are still in force. Otherwise the work begins again.
- That thread also draws the pool and the witnesses, and keeps them in the shared roster. A copy of the roster has none, so no builder can make them stale.
- The node judges the roster on another thread, by a copy of its ledger. Holding the ledger's lock there would have stopped the packet thread just the same.

These were measured only together.

## Measured

Four nodes of 30,000 members run, and one reloads a roster that swaps a member, while small blocks flow. The builds are of the development profile, and took turns.

| | Before | After |
|---|---|---|
| Longest wait for `/v1/peers` from the reload on, ms | 163, 90, 66 | 24, 49, 15 |
| The same before the reload | 5, 5, 5 | 11, 53, 9 |
| Slowest small block, ms | 152, 81, 88 | 47, 62, 18 |
| The reload itself, s | 1.1, 0.7, 0.7 | 1.3, 1.7, 1.2 |

The reload itself took longer in each pair. It now starts several threads and crosses to the packet thread more often, but that was not traced.

## What is left

The packet thread still passes over the members a few times, for its contacts and the onlookers, without a hash. With `finality = "host"` it still draws its secret sample there.
