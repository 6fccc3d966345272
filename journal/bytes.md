# Where the bytes go

> **History.** The margins and the share of parity are now those of [redundancy and parity](redundancy.md). The packing remains.

**Tighter packing, fewer spares and narrower margins brought what the median node sends from 2.0 towards 1.9 times the block.** The last two cost 13 ms.

All figures are simulated, with 8 MiB blocks at 300 Mbit/s and 30 % loss on the measured cities.

## The problem

The median node sent 2.0 times the block, and we wanted 1.9. It also matters for time. Twice the block is 450 ms of
uplink, and a far continent has little more than that between its first piece and its deadline.

We counted what a node received, in per cent of the block, at 600 nodes:

| | From Frankfurt | From Sydney |
|---|--:|--:|
| Margins: pieces after a generation was full, on links under 60 ms | 5.3 | 9.8 |
| The same on longer links | 1.3 | 2.3 |
| Mixes that added nothing below full rank | 1.9 | 1.5 |
| Generations that came after they had been restored | 0.7 | 1.8 |
| Two suppliers for one generation, and late top-ups | 1.3 | 1.2 |

Beside that, headers, coefficients and padding add 9 % to every piece, statuses 1.4 %, and adverts 0.9 %.

## What worked

**Packing.** An element is below 2^253 and took 32 bytes, and a piece's height took eight. Shifting a whole payload would
cost real CPU, so its last 15 bytes ride in the spare bits of the rest (`packing.rs`). With a height of variable length
that is 1.5 % of all bytes: sent went from 1.95 and 1.96 to 1.92 and 1.93, and the p99 fell by 3 ms (500 nodes, two producers).
Five more bytes could go, since an element almost never reaches 2^252. But mixes of sparse data do, and a second form of
piece was not worth 0.35 %.

**Top-ups first.** A few pieces that finish a generation now jump the queue: −5 ms, for no bytes.

**Fewer spares and narrower margins.** [The reserve](reserve.md) now covers a failed root, which was the strongest reason for many
spares. What is left is a plain trade (600 nodes, 2 % hostile, four blocks, the mean of eight producers):

| Spares | Urgent margin | Patience, ms | p99, ms | Received | Sent |
|---|---|---|--:|--:|--:|
| 20 | 1.2 | 200 | 672 | 1.323 | 1.96 |
| 15 | 0.8 | 200 | 675 | 1.294 | 1.92 |
| 15 | 0.2 | 260 | 684 | 1.286 | 1.90 |
| **11** | **0.4** | **260** | 685 | 1.274 | 1.89 |

Last time we took the time and missed the limit on bytes. Now the limit costs 13 ms, or 2 %, and we took the limit.

## What did not

**Margins that know the queue.** The largest item above looked like a vicious circle. A relay with a backlog finds itself late, widens its margins,
and lengthens the backlog, though a near repair would be done long before the queue is. So we counted a relay's remaining work as time
for repairs, and let a leaf's margin go below zero. With no hostile node that saved 1 to 2 % of the bytes, and 7 ms from Sydney. In
[a sweep](tuning.md) of 72 runs with 2 % hostile the two were worth −2 and 0 ms, with an error of 2, and no bytes. Neither was committed.

**Twice the spares for a first block**, when the trees are untried: 705 ms against 708, once there was a reserve.

**Fewer copies of manifests** (`manifest_risk` 0.25) cost 1 % *more* bytes, through the stalls that followed.
