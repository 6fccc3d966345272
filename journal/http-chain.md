# A whole chain over HTTP

A trial from Python found that a chain which is not in Rust could publish and read, and little else. It could not try or change the roster, sync past the window,
propose without waiting for receipts, or see a block's producer or any evidence. `Transport` could do all of that. [docs/embedding.md](../docs/embedding.md#http-api) has the routes.

## Where a roster that was put is kept

| Option | Outcome |
|---|---|
| Rewrite the roster file | The first plan, dropped on reading the deployment. The shipped unit cannot write `/etc`, and `rhizome init` gives all nodes one file, so one node's `PUT` would change the others' next start. |
| Keep it in the data directory, and let it always win | An operator's edit and reload would do nothing, which is the way out when a chain has stopped. |
| Let any reload go back to the file | A reload for the pins, or a stray SIGHUP, would take a validator back to genesis. |
| Let the newer file win, by time or by bytes | So would a tool that writes the file anew with the date in a comment. |
| **Keep it with a hash of the file's values** | The roster that was put wins until a value in the file changes. It is deleted then, so that undoing the edit does not bring it back. An edit [now needs consent](safe-defaults.md#an-edit-of-an-old-roster-file). |

The order is checks, disk, mesh. A failure before the rename is 507, and one after it is `in_doubt`, as for a block. The request's work is a task of its own,
or a client that hung up could leave a roster saved and not in force. `members` is flushed first, since a start compares its roster with that file and might refuse two steps at once.
A damaged copy stops the start: falling back to a file of long ago would be a silent wrong answer.

A refused `PUT` does not set `roster_error`. That field warns of a file which the next start will trip on, and a `PUT` leaves none.

Two guesses were wrong. `GET` first used `to_toml` as it was, which lists members by id. After a change those are not in the file's order, so the text had another digest than the status.
And the node's checks came before the transport's, so [another network's roster was said to disown blocks](bugs/other-network-said-to-disown.md).

## Names

Escaping at each terminal would have to be remembered at each new one, so the type `MemberName` refuses controls, line separators and bidi controls. HTML escapes as it did. No metric has a name,
since a rename would split its series. Names need not be unique, or a stranger could block an entry by taking its name first. A trace has them after its old body, so older files still open.

## The archive

| Option | Outcome |
|---|---|
| The node calls a URL of the host's | Needs an HTTP client in the node, a server in the host, a setting and a second credential. Not built. |
| The node reads a directory | Ties the host's store to our layout and machine. Not built. |
| The node tells the mesh "no" at once, and takes the block if it comes | Needs no "I lack it". But the mesh charges a neighbour for a block when its lookup ends, so those reads would be free. Not built. |
| **A stream of `wanted`, answered by `PUT` or `DELETE`** | The judge's pattern. It needs no setting, and a node with no listener does nothing new. |

The line is in the node, with eight questions out at once, for the same reason of charging. Only heights below the watermark are asked for: the mesh takes a block
that its store gives it for one that has been delivered, and so live blocks never wait for the host. The proof is a resource of its own, because a host has the bytes in its own store already.
The header in it gives the block's length, so the answer is just proof and bytes, with no framing.

## Smaller choices

- A `PUT` with `confirm=false` gets 202 and `"confirmed": false`. The node asks for receipts all the same.
- The log has always kept each signed header, so the producer and the note need no new format. Headers before format 5 have another layout after the key, and show no note.
- One range is served. Several get the whole block, which the RFC allows. A range of a block on disk still reads and hashes all of it, since only the whole has a signed hash.
- `evidence verify` exits with 1 on an empty list, so that `verify && slash` is safe.

## The example

`examples/chain.py` runs seven nodes, seven validators and a signer, behind a relay in Python that drops 30 % of all datagrams. The devnet's shaper was no use, since it brings its own roster and publisher.
The consensus has no change of leader, so the validator that goes away is no proposer. Python has neither BLAKE3 nor Ed25519, so hashes come from deliveries, and a validator that is behind
trusts the newest live votes and walks back by parents. On two cores a run decided 61 blocks in 27 s.

Its first form failed in two of four runs beside other tests. It took the newcomer's roster from a node as soon as the change was decided, and a validator logs a decision before it puts the roster. It now waits for the nodes.

## Times

Real nodes on loopback, through `examples/client.py`, in the dev profile, on eight cores of a busy machine that drifts by a third or more. Medians of three to five, in ms.

| Roster | `GET` | Dry run | `PUT` |
|---|--:|--:|--:|
| 7 producers, 20 KB | 0.3 | 14 | 18 |
| 3,000 members with one producer, 0.7 MB | 1 | 73 | 114 |
| 3,000 producers, 8.9 MB | 10 | 4,375 | 4,385 |

The last row was the worst gap: [each entry's check built its producer's tables](bugs/roster-check-builds-tables.md). In three alternating runs, the fix took a dry run from 5,386-5,837 to 567-664, and a `PUT` from 5,050-5,989 to 794-909.

| Block, among three nodes | 1 KB | 32 MiB |
|---|--:|--:|
| `PUT`, confirmed | 13 | 498 |
| `PUT` with `confirm=false` | 3 | 78 |
| `GET` from memory, and from disk | 0.6, 0.6 | 38, 110 |
| 100 bytes of it | 0.5, 0.5 | 0.4, 69 |
| Its proof, of 1.7 KB or 0.94 MB | 0.5 | 3, or 73 from disk |
| `PUT /v1/archive` | 0.5 | 68 |
| From a peer's archive, just after all have started | 26 | 2,311 |

Why the last takes that long was not looked into. A client that is not given the token sends each body twice, which adds about 25 ms at 32 MiB. `GET /v1/evidence` with no case takes 0.6 ms, and 64 MiB as a roster is refused in 29.

A limit on bytes was not enough for a roster: 30 MiB of `1,` took 3.7 s, and took the process to 2.6 GB, above the unit's `MemoryMax`. Counting punctuation first refuses that in 0.3 s.
The worst body that we could make within those counts, which admit 65,536 members, still took the process to 1.3 GB. It needs the token.
