# A piece's way from socket to socket

**A piece is no longer allocated, a run is mixed straight into its frames, and batches go by the run and are fuller. We estimate that at 10 ms of a relay's 189, and had aimed at 50.**
Most of what a profile calls allocating and copying is the first touch of cold memory, and that wait moves to whoever touches it next.

All figures are from one virtual Zen 5 with 32 cores, which other work kept full. They are real unless they say that they are simulated.

## The problem

Only 41 of a relay's 189 ms for a block are the curve and the field, as [a data plane without them](solve-then-hash.md) showed. Allocating and copying took 22, AES-GCM 10 and the protocol's logic 57.
We took much of that for the price of handling pieces one by one.

A profile with call graphs placed it otherwise. Of 296 ms on a busy host, serving took 17, sealing and opening 17, taking pieces in 13, and making batches and taking their verdicts 7.
So a piece's whole way, less checks and decoding, was 54 of 296, or **about 35 of the 189**. The aim was more than there was. The rest of the logic is timers, feedback and the runtime.

## The roofline

A relay takes in about 7,300 pieces for a block, and sends about 10,000 in 600 runs. With warm caches that would cost:

| | Unit | ms |
|---|---|--:|
| AES-GCM, both ways | from the prototype's benchmark | 3.5 |
| Putting a generation into vector form | 1.4 µs a run, measured | 0.8 |
| Mixing | 0.26 µs a piece, measured | 2.6 |
| Unpacking, ranks and accounts | 0.3 µs a piece, estimated | 2.2 |
| **All** | | **9** |

But the caches are not warm. A turn uses about a megabyte of tables, scratch and buffers, which is all of a core's L2, and a node that shares its core finds none of it left.

## How to measure

`cargo bench -p rhizome-mesh -- 4` plays twelve meshes in turns of 4 ms on one thread, so that each finds the caches cold, and times each part of a relay's work outside the kernel.
The traffic is the same every time, and its digest shows whether a change has kept the behaviour. One binary took 113 and 305 ms within two minutes, so we ran old and new together, and
compared each part with those that had not changed.

## What was kept

These are the benchmark's ms a block, as means of five rounds with all five builds at once. The machine was full, and each build's slowest round took 1.6 to 1.8 times its fastest.

| Step | Receiving | Batches and verdicts | Sending | Together |
|---|--:|--:|--:|--:|
| Before | 41.9 | 11.3 | 48.1 | 101 |
| 1. Rows used again; mixing from a chunk's bytes into the frames; sealing without a copy | 38.0 | 18.1 | 40.7 | 97 |
| Other work, above all [the tick](beat.md), which changed the traffic | 34.8 | 19.1 | 35.5 | 89 |
| 2. Batches and verdicts by the run | 35.1 | 18.3 | 37.5 | 91 |
| 3. Rows shared with the decoder; one buffer for all runs; one parse; fuller checks; and more of others' work | 34.4 | 8.2 | 33.2 | **76** |

- **Step 1 alone gained nothing** in three earlier pairs. Rows had lost their reference count, so each decode copied them until step 3.
- **Step 2 is within the noise**, and left the digest as it was. Step 1 has no such proof, since the protocol's number changed between its two builds. Its count of checks is the same, and a test compares its pieces with
  the older arithmetic at every width.
- A surplus piece with small coefficients is now cleared from the chunk's bytes. We did not time that apart.

So these steps take about a fifth off a piece's way, or 7 of its 35 ms. That is scaled from the benchmark: no real nodes ran side by side with only these steps between them.
Decoding rose from 34 to 43 ms in the third row, with the same decoder. We did not find out why, and profiles of real relays do not show it.

**Fuller checks.** A check's cost is mostly fixed, and a sender may have only 20 pieces in it, so the rest of each run led a check of its own. Now fewer than 20 wait for the next tick,
and mostly join another sender's. These are checks a block among 100 simulated nodes, for one seed:

| Rule | Checks | p99, ms |
|---|--:|--:|
| As it was | 224 | 679 |
| Pieces that nobody wants wait for 240 and not 80, or for 40 ms and not 25 as well | 223, 224 | 690, 673 |
| A run that is still arriving joins any batch | 207 | 682 |
| Fewer than 8 wait a tick | 192 | 673 |
| Fewer than 20 wait a tick | 147 | 689 |
| Fewer than 20 wait two ticks | 132 | 690 |

We took one tick, but none at a block's end, and none for small blocks, which have no tick. Over six seeds that makes **177 checks for 223**. The p50 rose by 5 ± 2 ms and the p99 moved by −6 ± 7, and
nodes received the same bytes. By the profile's cost of a check that is 2 to 3 ms of CPU. `cut-off` is untouched: a sender's 20th piece still makes its batch due at once.

## What did not help

- **Two vectors for each walk over a mix's terms.** We guessed that mispredicted loop ends were half of mixing. A run of 18 took 6.5 µs for 6.0 with IFMA, and 7.6 for 7.3 with AVX2.
- **The pool of rows, for parsing itself.** In profiles of real relays, parsing took 5.3 ms of 296 before and 5.0 of 217 after, while decoding still copied its rows. [As before](kernels.md), the wait moved to the pool.

Argued from the profile, and not built:

- **One arena for a block, which goes to the disk as it is.** Zeroing the chunks, and copying them for the hash and for the disk, take 4.7 ms of 296. Two of the three are first touches, which an arena has too.
  A block's file holds chunks in the order of their arrival, so the third needs another format. Workers would share the arena, which takes `unsafe` code outside the kernels, and a header alone would
  reserve up to 64 MiB. The prototype gains from its arena because most of its pieces are plain, and land where they belong. Ours must all be solved first.
- **Holding a run's datagrams back, to count them together.** Looking up and accounting take about 6 ms of the benchmark's 186, and the first piece of each run pays the cache misses either way.
  Every other entry into the mesh would have to flush the run first. So pieces are still counted one by one, and become runs where a batch is made.
- **Dropping surplus pieces unseen.** A peer could then send bad ones as surplus for ever, which `cut-off` forbids.
- **Sealing a run in one call.** Half of AES-GCM's time is the library's set-up for each packet. It has no call for many, and we will not write a cipher of our own.

## What is left

A piece's way still takes about three times its roofline, mostly in waiting for memory. We would try next:

1. One scratch for mixing and decoding, and a generation's first runs mixed from the decoder's own lines. Loading a chunk again is half of mixing.
2. Adding each piece to the check's weighted sum as it is unpacked, which saves a cold pass over the rows.
3. The rows in one slab on a huge page, in case the pool's wait is for page tables.
