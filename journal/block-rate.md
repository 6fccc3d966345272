# Hundreds of blocks a second

**`PUT`s overlap and keep their order, their syncs are shared, and the work for a block no longer walks the blocks that are kept.** With `slack`, five producers reach about 1,200 confirmed blocks a second. One reaches about 510, and misses the aim of 600.
Except for [the quiet runs](#on-a-quiet-machine), every real figure here is from four cores that other work kept busy, and of which the host at times took 40 %. So the counts and the CPU times say more than the rates.

## The problem

A client that did not wait for each delivery lost heights, since a block that got `busy` was overtaken by the next. A signing took two syncs in a row on the writer's one thread. A delivery made three threads.
And since blocks are [kept by time](retention-by-time.md), a fast chain had more refusals on busy cores, and a witness needed 8.6 s to return to office.

## On a quiet machine

Real, 32 cores, release builds, the same client with `PUT`s that overlap, three runs of 5 s each in turns. We kept only the rates, and not the count of lost heights.

| Blocks a second | One producer | Five, with a window of 40 |
|---|---|---|
| 0.5.0 | 363, 376, 371 | |
| `60b1f07d` | 334, 324, 364 | |
| With `slack` | 500, 508, 517 | 1,149, 1,295, 1,166 |

**So with cores to spare the default is no faster than 0.5.0, and a little slower.** It waits for the two stalls that only `slack` cures.

## Results

Six real nodes, blocks of 1 kB, one producer with 16 `PUT`s under way, on ext4. One run each.

| | 0.5.0 | Now |
|---|--:|--:|
| Heights lost | 387 of 1,529 | 0 of 2,398 |
| Syncs for a block, at the producer and at a relay | 8.5, 5.4 | 4.8, 2.6 |
| Threads made for a block, likewise | 4.8, 3.7 | 0, 0 |
| CPU for a block, likewise, ms | 6.8, 4.5 | 2.8, 1.7 |
| Blocks a second | 95 | 228 |

With the data in memory, one producer reached 166 to 303 a second, and five 193 to 286, with no height lost in any run. The nodes then took about two cores in all.

| | Before | Now |
|---|--:|--:|
| A restarted witness is back in office, s, three runs | 4.2 to 4.8, beside 5,300 to 5,800 blocks | 0.5 to 0.6, beside 8,192 |
| 1 kB behind 128 MiB, if the client waits for the large block's delivery at the producer, ms | 3,496 | 1,905 with `slack` |
| The same if it waits only for the upload | 2,301 | 383 with `slack` |
| Simulated, 1 kB behind 32 MiB at 300 Mbit/s, median ms | 1,304 | 55 with `slack` |
| A `Transport` with a window of 128, overlapping blocks of 1 byte to 5 kB, a second, two runs | 40 to 138 | 271 to 336 |

The "before" of the middle three rows is today's build with the switch off.

## Order

A signed height closes all lower ones, and the proofs of skips rest on that. So the node cannot sign out of order, and must guess whether a missing height is late or is skipped.

| Option | Why not |
|---|---|
| A parameter that names the block before | It would be exact, but every client would have to learn of it. |
| Hold every call that skips a height | Most chains with several producers skip at each block. |
| Keep a place for every refused height | A leader that gives its slot up would have its next block held. |
| Let the API pass on one call at a time | That is a round trip between two threads for each block. |

These were argued only. The transport's `runtime/line.rs` is in use only while a client's calls overlap, so a client that makes one at a time sees no change.
A refusal takes the whole line with it. With a deadline for each call, a client that never tried again would leave a new place behind with each one, for ever.

Signing jobs could also end out of order, and a crash between two syncs then closed the earlier height. The mesh now hands blocks to the disk in order, and the store stages their records in that order.

## Syncs

Each small block still has a file, and one sync of that. Appending it to the log would save the sync, but needs a new format. One thread that takes batches would sync those files one after another.
So each block keeps a thread, from a crew that stays. The directory's syncs are shared once two are under way.

## What walked the blocks

The shares are of a producer's CPU, in profiles at 140 to 290 blocks a second. We did not measure each cure by itself. Four simulated runs gave the same reports before and after.

| Where | Share | Cure |
|---|--:|---|
| The ledger swept 256 old records for each new one, in two ledgers | 12 % | 16 |
| Each turn asked all 192 transfers for feedback and timers | 4 % | An index of the busy ones |
| Eviction looked each transfer up in the table several times | 4 % | Once |
| Each upkeep sought open skips among all 8,192 entries, and so did each receipt in the tail | 5 % | An index of the headers that skip |
| The checks of the disk looked at every block twice a second | 2 % | Only at those that are lacking |
| The reserve was written anew for every 256 records, while no block could be | 3 % | Steps of a factor of two |
| Each page of names walked the whole table at its source | not measured | Only its own heights |

Our first guess for the witness was such a walk too. It was the ration: 44 pages a second, of 24 names each. A higher ration would cost 27 MB each way among 64 witnesses.
So the witness sends a digest of 256 of its own names, and a source that has the same says only that. The sheet is the same either way, so the rules of office are untouched.

## Two waits that no profile showed

Both cures are behind `slack`, and each has a test in virtual time. Neither is measured on real nodes.

- A sole producer signed nothing that would push a block out of the window before every neighbour's inventory listed it. Those come every 0.3 s, which holds a window of 128 to about 400 blocks a second (calculated). Now their feedback counts too.
  Without a tail the wait stays, since nodes further away would lose blocks. So a `Transport` with its default window of 32 publishes about 80 a second.
- One of five producers that had fallen a window behind got `busy` until each of its blocks was confirmed. It never caught up, and then got 410 for 218 to 424 heights of 3,040, in four real runs at 160 a second.

## Other sizes and surfaces

Four real nodes on ext4, with 4,000 blocks kept. Medians in ms.

| Bytes | `PUT` | `rhizome publish` | The same without `--height` | `GET` | `rhizome get` |
|--:|--:|--:|--:|--:|--:|
| 5,000 | 8 | 18 | 64 | 0.4 | 11 |
| 90,000 | 20 | 27 | 58 | 0.6 | 12 |
| 3,000,000 | 89 | 83 | 116 | 12 | 20 |
| 20,000,000 | 424 | 451 | 512 | 97 | 70 |

The worst gap was the `Transport`, which gained nothing from overlapping calls: it replaced a file for each block, with two syncs. It now appends, and shares the sync.

## What is left

- The ends of a block of 8 MiB are as they were, but for the threads. The store and the client took 12 of a relay's 95 ms, with no part above 1.3 ms.
  Writing a block while it is uploaded might hide 5 ms, and would cost a copy. We did not build it.
- A producer delivers its own block only once it has committed to all of it, at its uplink's pace. A client that waits for that holds its next block back itself.
- Requests for receipts name 16 blocks in 20 ms. Where witnesses are not neighbours, that allows 800 a second, or 270 at 30 % loss (calculated).
- Without `--height`, `rhizome publish` reads the list of all the producer's blocks twice.
