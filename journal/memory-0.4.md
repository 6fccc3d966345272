# Why 0.4.0 took more memory

**A node's live heap peaked at 41 MiB while 131 were resident. With large objects in one heap that all threads share, 81 are.** 0.3.0 takes 102.
All figures are from real processes, with ten blocks of 8 MiB. Memory is the median node's peak, in MiB.

## The problem

[Among 40 nodes](benchmarks.md#040-against-earlier-versions) 0.4.0 took 128 where 0.3.0 took 101, and its p99 was 718 ms against 695.
We suspected [the pool of rows](arena.md), caches, and buffers for blocks of 128 MiB. It was none of them.

## What is live

By heaptrack, at one relay among 16, in one run. The program's own pages add 18, so the floor is about 59.

| Three blocks' chunks | Commitments | Restoring and encoding | Sockets' buffers | Pieces and intake | The rest | All |
|--:|--:|--:|--:|--:|--:|--:|
| 24.7 | 3.9 | 3.9 | 3.0 | 2.9 | 2.6 | 41.0 |

## The cause

**Since `2bbecb0e` a relay has up to six workers, where it had two, and mimalloc charges for every thread.** We read a node's page map, and mimalloc's source:

- Objects of 10 to 80 KiB, such as chunks, get pages of 512 KiB for each size and thread. Many hold one or two objects. That is free on untouched memory, but [the node touches 64 MiB at its start](crowding.md#cold-memory).
- Each thread looks for room first in a different stretch of 32 MiB, and stretches are set aside by size. So a thread takes fresh memory while touched memory lies free.
  After five blocks, 27 of the 64 warmed MiB had never been used.

## What we tried

One run each, with five nodes. Several networks shared eight cores, so their times say nothing.

| | Six workers | Two |
|---|--:|--:|
| 0.3.0 | | 101 |
| 0.4.0 | 132 | |
| No warming | 101 | 95 |
| Warming 24 MiB, in objects of a chunk's size | 123 | |
| Warming 40 MiB, in the three sizes that a node uses | 123 | 103 |
| Arenas of 32 MiB | 131 | |
| The same, warming 48 MiB | 126 | 99 |
| glibc for everything, with one heap and no warming | 67 | |

Two workers would undo the rise, but leave a relay's other cores idle. No warming would cost the first blocks 200 ms on a new machine. glibc alone would put every piece behind one lock.

## What we chose

`crates/rhizome/src/heap.rs` leaves objects of up to 10 KiB with mimalloc, and gives larger ones to glibc. A node limits glibc to one heap, and trims it every ten minutes.
Warmed memory now serves any thread and size, so the node warms 40 MiB. We did not measure that step apart.
The price is the only `unsafe` code outside the kernels: four forwarding functions and two calls to glibc.

These are 40 nodes on an idle machine of 32 cores, by [the manual's method](../docs/testing.md#against-earlier-versions). "Before" is `6b8849cb`. The builds took turns in the order shown, and no run was dropped.

| Series | Build | Memory | The largest node's | CPU a block, ms | p50, ms | p99 |
|---|---|---|---|---|---|---|
| 1 | 0.3.0 | 102; 102; 102 | 112; 110; 105 | 331; 327; 324 | 602; 615; 601 | 728; 725; 718 |
| 1 | Before | 127; 131; 132 | 158; 161; 149 | 248; 275; 256 | 596; 618; 597 | 682; 700; 692 |
| 1 | After | 81; 81; 81 | 83; 83; 82 | 253; 262; 249 | 609; 613; 606 | 702; 705; 697 |
| 2 | After | 81; 80; 81; 81 | 82; 82; 83; 88 | 280; 244; 278; 260 | 605; 602; 612; 620 | 707; 677; 701; 693 |
| 2 | Before | 131; 131; 132; 130 | 151; 144; 159; 162 | 261; 276; 263; 245 | 607; 606; 605; 608 | 685; 708; 691; 700 |

Over all seven pairs, the medians went from 261 to 260 ms of CPU, 606 to 609 at p50, and 692 to 701 at p99. The mean p99 rose by 3 ± 7 ms, which is within the noise. No run broke a promise.
One cost does show: the receiver's CPU on the slowest path rose from 11.9 to 13.9 ms, and in six pairs of seven. We do not know why.
A simulated run of 30 nodes gave the same report, in 2.70 s for 2.63.

## The 20 ms of p99

**They did not come back.** In series 1 the unchanged 0.4.0 was 33 ms quicker than 0.3.0 at p99, where it had been 23 slower. A run's p99 is about its fourth slowest of 390 deliveries, so three runs cannot show 20 ms.

This is `rhizome explain` for each block's slowest delivery in series 1, as means of 30 blocks, in ms:

| | Waiting, hashing and signing | The producer's sync | Its uplink | Hops and repairs | The receiver's CPU | Its sync |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 3.8 | 4.4 | 387 | 291 | 10.9 | 2.4 |
| Before | 4.0 | 3.8 | 378 | 300 | 12.3 | 2.3 |
| After | 3.7 | 4.5 | 379 | 279 | 13.1 | 2.5 |

The hosts at both ends take 22 to 24 ms in all, and did in 0.3.0. So we changed nothing there.
We also tried to time the upload, from the client's record to the trace's start. That gave from −37 to 13 ms, so the two clocks cannot be compared, and the hops may be out by as much.

## Not measured

- A machine with cold memory. mimalloc's small pages are no longer warmed.
- A soak. No run lasted until the first trim, which holds the heap's lock while it works.
- Large blocks on fast links, where six workers may meet at that lock.
