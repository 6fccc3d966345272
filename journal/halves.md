# The mesh in two halves

**The code that moves pieces is a crate of its own, and knows nothing of the table of heights.** The other half sits on top of it. No simulated run changed.

## The problem

The mesh was one crate of 30,000 lines, and two programs that shared a state. An entry of the table owned its block's transfer. So every piece found its transfer
through the table, and everything that read a height was generic over the arithmetic. `Mesh` had over 120 methods in one file, which a test enforced.
Five changes to the data path were about to begin in that file.

## What we chose

- `Transfers` holds the blocks in memory. An entry keeps its attempt's id, whether the block is the node's own, and how far the host has got with it. Only `Table::alter` changes those.
- `Multicast` owns the links, the trees, the transfers and the checks. It tells its owner of three things by a `Report`: a decoded generation, a second manifest and a hopeless block.
  It asks one thing, a height's `Listing`, and only for a manifest or for a piece that has no transfer.
- The frames, headers and manifests are `rhizome-wire`.
- `Mesh` has a file for each job. The test that forbade this is gone, and the one against cycles covers all three crates.

## What we did not

| Design | Why not |
|---|---|
| Two halves that import nothing of each other, and exchange orders and reports | Eviction, the producer's window, searches and readiness read some twenty properties of a transfer. Each would become a field of a snapshot, which is stale within a turn. That changes decisions, so equal runs could not have shown the move to be safe. |
| A trait by which the pieces' side borrows the table | The smallest change, but each piece would still pass through the table. |
| A fourth crate for the heights, under a `Mesh` that only routes | About sixty methods would do nothing but forward. |

So the dependency goes one way, where the first design has none. `Multicast`'s fields are open to `Mesh`, and `fetcher.rs` and `produce/` still mix both concerns.

## How we know that nothing changed

Builds from just before and after gave the same report and the same hash of the run in 16 of 16 simulations: seven scenarios with faults or attackers among 24 nodes,
eight fault mixes, and the target among 12 nodes with real payloads. The stored baseline itself was not played. The gain in CPU was not measured.
