# The mesh as components

> **Partly superseded:** `Blocks` and `Context` (see [one table of blocks](table.md)), and the list of what is not as it should be.

**The mesh was split into components that own their state and form no cycle.** Run hashes proved that the moves changed no behaviour.

## The problem

An outside review found that the mesh's short files were one object. `Mesh` had 139 methods in 23 files, 20 of which called each
other in a circle, over structs whose fields were all open. Nothing in it could be built or tested alone, so invariants were habits:
whoever changed a rank had to remember to call `recount`. It also spoke a private language of some 120 words.

## Moving without changing

A simulation has a hash over every packet and record, so a move that changes no behaviour can be proven to. Each step below gave the same
hashes as its parent for 156 to 174 runs: every scenario file at a small size, every attacker with and without payloads, and 50 fault mixes.

| Step | Before | After |
|---|---|---|
| The link's endpoint | `56de0cc` | `c9b53f8` |
| The overlay | `c3a4a37` | `6b707cb` |
| The codec's names | `6b707cb` | `d21edad` |
| **The mesh** | `0ce2772` | `9430f02` |
| The simulator runs the node's own loop | `aed5e9d` | `2e1fdf7` |

The simulator's copy of the node had drifted in two places, in pruning and in batching writes. Those two commits do change hashes:
see [the simulator](simulator.md).

## Where the state of a block goes

| Option | Why not, or why |
|---|---|
| One table of blocks in each component | Five tables to keep in step, and a lookup in each for every piece. |
| **One `Transfer` for each block, made of parts** | The parts live and die together, and a piece needs one lookup. |

The parts needed each other in a circle at first. The producer's queue depends on who was sent what, and sending depends on that queue.
The cut was to take what everyone reads out of the parts that decide: `Assembly` (what we have) and `Availability` (what peers have).
`Download`, `Upload` and `Seeding` read those two through a `View`, and change only themselves. `recount` became a return value: a method
that can complete a generation returns a `#[must_use]` change.

The macro that stood in for a method, "because a method would borrow the whole mesh", went once the neighbours, scores and trees were
one field. Feedback timers went into `Download`, because nearly every reason to hurry feedback is a change of request.

## The component that was missing

We said that `mesh.rs` decided little. Two readers from outside found otherwise: 600 of its 1,600 lines were one state machine without a name,
which kept the window and the transfers in step. It had stayed there because it called upwards, to score a peer, and so could end a link in
the middle of handling that link's frames. One special case existed only for that. Now an observation is left in `Output` and scored after the
input, and the state machine is `blocks/`, with tests of its own. The hashes of 36 runs, fault mixes and attackers, did not change.

## What is not as it should be

- `mesh.rs` has about 1,050 lines, a good part of them the public interface with its documentation. It still decides what a block that
  was read from the disk is for, because that concerns four components.
- `Blocks` lets `Mesh` and the others reach its window, transfers and verifier directly.
- Heights are still bare `u64`. They are compared, subtracted and used as ranges in some 800 places, and a type would catch little:
  nothing else of that width is passed beside them, except packet numbers.

`tests/layers.rs` fails if modules form a cycle or a type's methods leave its file.
