# B127. A burst of small blocks prunes the large ones that an empty node is still fetching

**Status:** fixed. **Found by:** the project's audit of streams, whose story then waited out the minute, and [a second reading](../second-reading-0.5.md) that took the wait out again.

**How it showed.** A producer started with an empty disk beside 135 MiB of blocks. After 4 s the chain went on with 165 small ones, about seven a second. The node reported eight of the newest 64 as gaps, 16 to 18 s after its start.
That was one run of ten real processes with three producers, at 20 % loss and on cores that were never idle. A run with one producer held.

**Cause.** The window counts blocks, so small ones push large ones out faster than those can be fetched. Only 32 MiB of pruned blocks [linger](../lingering.md).
The 60 s of `catch-up` are promised for one block in 2 s, so this load is outside the envelope. No gap is silent.

Two bounds meet. The holders prune the large blocks. And the node's own disk fills with 158 newer files, so its watermark passes the large ones even while they are on offer.

**Fix.** [Blocks are kept by time and bytes](../retention-by-time.md), at both ends.

**What failed.** We first tried to lift both bounds, simulated, with the test's burst. A *straggler* is an old block for which newer ones wait in memory. Today it has at most 256 KiB, and they wait for at most 12 s.

| Change | Lacked, of 64 | The latest small block, behind a holder |
|---|--:|--:|
| None | 52 | 0.1 s |
| 128 MiB linger | 52 | 0.1 s |
| A straggler may have any size | 43 | 6 s |
| That, and the wait is 60 s | 21 | 15 s |
| That, and 64 MiB linger | 0 | 25 s |

The last row passes the test, but we did not keep it. It holds live blocks back for 25 s, and bounds neither their size nor their memory. It also moves the limit only to 64 MiB: the run that showed the bug had 135 MiB, and 64 of the largest promised blocks are 512 MiB.
A cure needs a disk that is bounded by bytes and not by 160 files, at both ends.

**Test.** `so_it_does_during_a_burst_of_small_blocks` in `crates/rhizome-lab/tests/control_plane/returning.rs` lacked 52 of 64, simulated, and now none. The test before it has the same node without the burst.
`audit/streams.py` was not run again.

**Cost.** See that entry.
