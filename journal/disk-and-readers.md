# Live blocks come first for the disk, and the validator for the API

**On a volume of 100 requests a second, live blocks take 0.97 s while a node catches up, where they took 4.06. Beside 60 slow readers the validator's `GET` waits 0.03 s, where it waited 3.9.**
All figures are of real processes on four shared cores, with one run each. The volume is a model that is preloaded into the node.

## The disk

The two writers had their own queues, but shared the device as equals. Catching up could have 32 deliveries under way, and each block that had begun to arrive had a sync of its folder.

| Option | Verdict |
|---|---|
| Let old work wait while the mesh expects a live block, as [the cores' rule](slack.md) does | Not built. It would hold a neighbour's fetch by hash for up to 3 s on a fast chain, even on a disk with time to spare. |
| `ioprio_set` | Not built. A network volume rations requests behind the kernel's scheduler. |
| One old delivery at a time | Not built. A disk whose syncs take a second would catch up on one block in two seconds. |
| **Steps with rests, and an overlap that adapts** | Chosen. Both follow the time that the work itself takes, so a fast disk feels neither. |

A read, or a megabyte of an old block, is a step. While a live write waits, the next step comes after three times the last one's length, and at most 1 s. Old deliveries overlap for as long as each takes at most twice the quickest, or 50 ms more.
The first build had only those two rules, and its test still found 45 requests at the device. They were the folder's early syncs, which old blocks now do without.

| On that volume | Live blocks, s: before | After | Caught up, s: before | After |
|---|---|---|--:|--:|
| 40 missed blocks of 8 MiB | 2.8 to 4.9 | 0.78 to 0.97 | 22.4 | 26.8 |
| 100 missed blocks of 64 KiB | 0.52 to 0.96 | 0.28 to 0.52 | 5.0 | 10.6 |
| 16 clients read old blocks, after a restart | 0.96 to 1.18 | 0.70 to 0.92 | | |

With nothing else to do, the volume takes 0.7 s for a large live block, and 0.19 for a small one. The rules were not measured apart.
The simulator's disk has neither rule. A block that a client fetches by hash still waits in the queue of old blocks.

## The API

Sixty readers of the newest block each took 8 MiB of room for the same bytes, and all requests waited in one line.

- **A whole block takes its room once.** That needs no token, so it also helps where the operator's token tells no client apart. Ranges are not shared.
- **The node's own token has 24 MiB, 32 seats and a reading thread of its own.** Beside 100 slow readers of 24 different blocks the validator waited 0.02 s, where it waited up to 3.9.
- **Other clients take turns,** one for each round of the runtime. The room used to keep a crowd to 20 at a time, and without that each round would last as long as all their writes.
  In the first build all had equal turns, so all finished at the end. The oldest download now goes first.

Behind 300 quick readers, a validator with the token waits 0.1 to 0.7 s, where it waited 1.5 to 2.6, in six blocks each. Without the token it waits as before.

A thread for the validator's connections was not built: the token shows only once a connection is being served.
