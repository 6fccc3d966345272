# Three more crates

`rhizome-multicast` had 21,758 lines under `src/`, and `rhizome-node` 16,715 with its OpenAPI file. Both were about to
grow, and no crate but the lab should pass 17,000. The seams came from a list of each file's imports.

| Crate | Its job | What had to move with it |
|---|---|---|
| `rhizome-congestion` | Finds the rates at which to send and receive | The slot tables, `Rates` and four constants |
| `rhizome-neighbours` | Knows what each neighbour is worth, and the trees through them | The settings, the timers, `PeerStatus` and `Urgency` |
| `rhizome-store` | Keeps blocks and the delivery log on disk | The log's entries and the roster's `Outline` |

The crates above re-export the modules under their former names, so no public path changed. Seven simulated runs kept
their hashes. The cost in CPU of calls that now cross crates was not measured.

## What was not chosen

- **Messages and votes as a crate** was the first guess. They take the whole `Neighbourhood` and the `Uplink`, so the
  neighbours had to leave first, and that alone was enough. They are the next seam, once the uplink's control queue is
  parted from its queue of pieces.
- **Moving unit tests out of `src/`** lowers the count and changes nothing for a reader.

Two wrong guesses: the store looked free of the node, but its tests of old formats start whole nodes, so they are now
the node's `tests/formats.rs`. And `Outline` was both a file and a rule, so the rule stayed as `succession::check`.

## Cycles of files

`rhizome-mesh/tests/layers.rs` follows each name through re-exports to the file that defines it, and allows no cycle
in a crate that it does not list. It also fails if a listed crate has none left. Most cycles hung on one constant or
one error type in the higher of two files.

The test has two blind spots. A file may use what the modules around it define, since `impl Store` and `impl Mesh` are
spread over their folders. So the node's threads and their host still know each other through `runtime::Shared`. And
it sees names, not method calls.
