# Memory that creeps under faults

**Problem.** In a soak of 17 minutes with faults, a node's peak resident memory rose from 169 to 232 MiB. Without faults it was flat. That could be a leak in the paths that only faults take.

**Measurement.** Six real nodes on one busy machine, in the dev profile: an 8 MiB block every 2 s, 10 % loss, 20 ms each way, `retain_blocks = 64`, and a read at three nodes for each block. About every 22 s one node was killed, wiped, paused or cut off, for 2 to 25 s. Nodes 1 and 2 were only paused and cut off, so they lived throughout. A wrapper around the allocator, not committed, counted the live bytes.

Node 2, the worst, in MiB:

| Minutes | Least live | Most live | Resident at the end |
|---|--:|--:|--:|
| 0–5 | 10, at the start | 162 | 299 |
| 5–10 | 33 | 172 | 369 |
| 10–15 | 33 | 167 | 369 |
| 15–20 | 34 | 197 | 397 |
| 20–25 | 38 | 199 | 398 |
| 25–30 | 35 | 195 | 398 |
| 90 s without blocks | 36 | | 398 |

Node 1 ended with 36 live and 361 resident, and the producer with 38 and 289. That was after 893 blocks and 83 faults.

**It is no leak.** Between blocks the live heap returns to the same 33 to 40 MiB. Catching up takes it to about 200. The rest is freed memory, which `run` has mimalloc [keep for ten minutes](threads.md). Each burst lays the heap out differently and touches some new pages, so resident memory climbs in steps towards twice the live peak.

The control was the same binary with that delay at 1 s, for 15 minutes of the same faults:

| Delay | Peak resident after 15 minutes, nodes 0, 1 and 2 | Resident at 10 minutes |
|---|---|---|
| 600 s | 280, 310, 369 | 280, 297, 369 |
| 1 s | 236, 269, 245 | 88, 103, 101 |

**Decision.** No change. The delay saves page faults on each block's path, and 400 MiB is well within the budget of 1 GiB.

**What this does not show.** The number of live allocations rose from about 8,200 to 11,500 at node 2, without a visible change in bytes. The log keeps 4,096 records and had about 1,800 by the end, which may explain that, but we did not trace it. A leak of under about 5 MiB in 30 minutes would have been missed. Both runs were made once.
