# Storage: delivering once, and quickly

> **Partly superseded:** the floors for each producer (see [the position](position.md)), and gaps (see [the watermark](watermark.md)).

**A node writes and syncs a block's chunks while they arrive, so a delivery waits for only two syncs: the file's and the log's.** The log has group commit and a
mirror. The mirror is now [synced before a record counts](bugs/b57-bad-sector-needs-an-operator.md), and no longer afterwards.

## The problem

A delivery is the last step on the clock, and the one that can never be taken back. The bytes must
be on disk before the log says so, and the log must be on disk before a client hears of it. Done
plainly that is an 8 MiB write and three syncs in a row (file, directory, log) after the last piece
has arrived. The producer pays the same again at the very start, because it may send nothing that
it could forget having signed.

All figures are from one virtual machine (ext4 without a journal, on a virtio disk), which other
work was using at the same time.

## Getting the write off the critical path

A script wrote 198 generations of 42 KB over a third of a second, slightly out of order, and timed
what was left after the last one. Times are median / worst in ms, of 6 blocks for one process and of
120 for forty processes on the one disk.

| While the block arrives | Final sync, 1 process | 40 processes | Then the log, 40 | Reading it back, 1 |
|---|---|---|---|---|
| nothing | 33.4 / 36.2 | 167 / 283 | 19.2 / 103 | 4.6 |
| write each chunk | 7.5 / 8.3 | 163 / 348 | 18.0 / 162 | 3.2 |
| and `posix_fadvise(DONTNEED)` | 1.6 / 2.1 | 15.1 / 91 | 5.6 / 38 | 9.9 |
| and `sync_file_range` | 1.7 / 2.0 | 3.0 / 74 | 0.8 / 33 | 3.0 |
| **and `fdatasync` every MiB** | 2.4 / 2.5 | 12.7 / 58 | 0.8 / 16 | 3.2 |

Writing early is not enough on a busy disk: the pages stay dirty until the final sync, and then
forty nodes sync at once. `fadvise` does start the write-back, but it also drops the pages, and a
client reads the block right after the event. `sync_file_range` has the best median, but it is
Linux only and our system-call crate has no safe wrapper for it. A plain sync after each mebibyte is
portable and had the shortest tail, so that is what the node does, unless other work is waiting.

The file is created under its final name, and its directory synced, when the first chunk arrives. No
rename is needed, because a file means nothing until the log names it. That leaves two syncs in a
row. The second is cheap, 0.3 ms on a quiet disk, because the log is written full of zeros in
advance and an append changes no metadata. In a devnet of 8 nodes, beside three others like it, the
whole step from a verified block to the event took 3.3 ms at the median and 8.9 ms at worst (120
deliveries). One sync would do if the block's file carried the record. We did not try it: it can
save only that 0.3 ms, and a lost block file would then be a lost delivery.

## Forty nodes on one disk

That script was too kind. Lanes differ by a tenth of a second, so generations arrive far out of order, and each mebibyte was scattered
over the file. In a devnet of 40 nodes the disk's queue filled, and whole blocks were late by up to 150 ms. A second script had forty
processes write in such an order, three blocks for each row:

| | Disk requests a block | From the last chunk to the synced log, median ms | CPU, ms |
|---|---|---|---|
| Each chunk at its offset | 139 to 152 | 88, 40, 54 | 49, 14, 20 |
| The same, with `fallocate` | 141 to 145 | 48, 36, 51 | 20, 13, 21 |
| **Appended as they come** | 28 to 32 | 32, 29, 33 | 9, 6, 8 |
| The same, with `fallocate` | 26 to 29 | 39, 40, 43 | 6, 8, 7 |
| The same, with `O_DIRECT` | 36 to 37 | 36, 41, 29 | 3, 4, 3 |
| With `O_DIRECT` and one sync at the end | 24 to 25 | 45, 41, 34 | 2, 3, 3 |

So a file now holds chunks in the order in which they came, and a table of their places. `O_DIRECT` is cheaper still, but the client's
read would then go to the disk. The 30 ms that remain looked like bandwidth, forty last mebibytes at once, so batches shrink towards a block's end.
In the devnet the last step went from 66 ms at the median and 151 at p99 to 6 and 26.

The price is that writing a block again no longer leaves the same file. So a record in doubt is settled before any file is touched, and
signing leaves a delivered block alone. Each has a test that fails without it.

In one profile the writer then still spent 25 ms a block on getting fresh pages, as the producer does below; in others, 3 to 10. Now the store drops an older block from the
system's cache as it begins a new one, which can have its pages, and that line of the profile fell to 4 ms. Blocks older than the
last three are read from the disk.

## The producer

Writing and syncing 8 MiB took 37 ms, and we first blamed the disk. It was the page cache: 32 ms
were CPU time in `write`. The same test took 6 ms once files had been deleted and their pages could
be used again, so the likely cause is that this virtual machine gets fresh memory from its host
slowly. A node whose store is still filling is always in the slow case. `O_DIRECT` through one
aligned mebibyte took 7.4 ms, so a whole block is written that way, and the ordinary way where the
file system refuses. The write starts while the block is still being hashed. From the call to the
synced signature takes 9 to 13 ms (medians of two runs of 12 blocks), and the upload over loopback
about 10 ms before that. Writing during the upload might hide some 7 ms more. We have not tried it.

## Slow disks

With 200 ms added to every sync, a block took 1.5 s where it had taken 0.4, and a node whose syncs took 800 ms fell behind for good.
One thread did everything in turn: the directory's sync, an early one, the file's, the log's, the mirror's, and then two more for
the pruning that follows each block. Only the file's and the log's have to come one after the other.

| Design | Why not |
|---|---|
| One thread that takes all waiting writes as a batch | It shares syncs, but a block that comes during a batch waits for up to four. |
| A few threads, with heights dealt among them | It overlaps but does not share, so it falls behind again at shorter intervals. |
| The file's sync and the log's at once, so one in all | After a loss of power a record could name bytes that never reached the disk, and that looks just like a delivered block that was damaged later. |
| Concurrent syncs of the log | Linux reports a failed write to only one of them. |

These were argued, not built. What we built:

- The directory's sync and the early ones run on threads of their own, and the final sync collects their results. An early one is
  left out while the last is still running, so a slow disk gets few and no threshold is needed.
- Each delivery waits on its own thread, and gaps and prunings have another. The mirror is synced outside the log's lock.
- The log has **group commit**. Decisions are made against a second ledger that includes the staged records, and clients see only the
  durable one. If a sync fails, everything staged after it fails too.

A delivery now waits for two syncs, and for the rest of a third if the log is busy at that moment.

Sharing a sync has a price that is easy to miss. A loss of power can keep a batch's second record and not its first, and a hole in the
log meant damage, which voids every cursor. So each record says how many of its batch precede it. A hole in the last batch, with nothing
beyond it in the mirror, is a torn write, and the rest of that batch is dropped. The field takes two bytes that were zeros, so the format stays.

Twelve nodes on one machine, one run each, p50 / p99 in ms:

| | Before (`1e70e82`) | After | After, simulated |
|---|---|---|---|
| Every sync takes 200 ms more | 1,496 / 1,618 | 1,197 / 1,309 | 1,219 / 1,273 |
| One node's take 800 ms more, for 30 blocks | 7 blocks never came | p99 2,014, and 2,005 for the last block | 2,021 |

In the first row two of the four syncs that remain are the producer's, which must not send what it could forget having signed. It still signs
one block at a time, so a producer with 800 ms a sync can only just keep up.

The crash tests run with these threads turned off, so that each operation can be broken in turn, and the torn batch failed them until the rule above
worked. Further tests hold syncs at a gate to see which overlap and which are shared, and break the disk under six threads. We removed six of
the new safeguards one at a time. Four were caught, and the other two now have tests of their own.

## Past the page cache

The newest two blocks are now served from memory, so nothing reads a file soon after it is written, and that was the reason against `O_DIRECT`
above. Batches of half a mebibyte or more are written that way, and need no early sync. The small last ones go through the cache, because a direct
write waits for the device. Dropping old blocks from the cache is gone. [The CPU's accounts](cpu.md#a-third-look) have what it saved.

A client's `GET` of a new block therefore no longer shows that the disk holds the right bytes. Restarts, catch-up and the audit, which reads the files, still do.

## The log has two copies

With one copy, a bad checksum in the last record has two readings. The write may have been torn, and
then nobody heard of it and the block must be delivered. Or the record was damaged later, and then
delivering it is a repeat. So each record also goes to a mirror, which is synced after the client
has been told and is not on the clock. A start takes the union of the two and mends both. Records
fill one sector each and carry their own index, count and floor, so damage to one hides no other.

If the same record is gone from both copies, and later ones remain, the node cannot know what it
said. It keeps the rest, logs an error and voids every cursor, so that no client resumes across the
hole unawares. If the newest records are gone from both, that is a rolled-back disk, and a cursor
beyond them is refused. The running hash is salted afresh at each start, so a wiped node that
fetches the same blocks in the same order still refuses the old cursors.

Signed headers, gaps and cut-offs are records in the same log. They get its mirror and its reserved
space, so a full disk can still record a cut-off. The log keeps its newest 4,096 records and any
older one that is still in force, and is rewritten every 2,048.

Those spare slots were not enough, since the rewrite needs space too. [A reserve](bugs/s03-full-disk-is-final.md) now provides it.

## Retention

The mesh says which blocks leave ([the window](window.md)). The store writes a record of that before it
removes the file, and keeps the newest such record of each producer for good: nothing at or below
it is delivered again. Before a floor passes a height that was missed, a gap is recorded.

Blocks are checked against their hashes on every read. Checking all of them at the start would mean
reading a gibibyte first, so the start looks only at lengths, and a background pass then reads two
blocks a second.

## When the disk falls behind

A block that the disk has no time for is refused and fetched again. But the mesh reports a gap or a cut-off only once, and
the writer used to drop those in silence beyond 4,096 of them or 192 MiB waiting. A full disk gets there in a few hours.

An unbounded queue would let a hostile producer fill the memory with gaps, and stopping the node at a bound would let it
stop every node with a slow disk. So beyond 1,024 waiting ranges the nearest are merged into wider gaps: a client is told of
too much, never of too little, and a block that turns up in a gap is still delivered. Cut-offs are bounded by the roster.

Evidence had 256 files for all producers together, which one could use up. Each producer now has eight of its own.

## How we know

All file access goes through one trait, and the tests give it a disk that keeps only what POSIX
promises. It tears unsynced writes into 64-byte parts, forgets unsynced names, and like Linux never
writes what a failed sync left behind. One workload is broken at every one of its disk operations
by a power loss, by a kill followed by a power loss during recovery, and by a single error. A witness
checks everything that it was ever told.

To see that those tests can fail, we removed ten safeguards one at a time: eight syncs, the
comparison of early chunks with the final block, and the rule that keeps a block whose record is in
doubt after a failed sync. Nine were caught. The last was not, and now has a test of its own. [Mutation testing](mutations.md) later found what they missed.
