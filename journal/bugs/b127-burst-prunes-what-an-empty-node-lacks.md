# B127. A burst of small blocks prunes the large ones that an empty node is still fetching

**Status:** open. **Found by:** the project's audit of streams, whose story then waited out the minute, and [a second reading](../second-reading-0.5.md) that took the wait out again.

**How it showed.** A producer started with an empty disk beside 135 MiB of blocks. After 4 s the chain went on with 165 small ones, about seven a second. The node reported eight of the newest 64 as gaps, 16 to 18 s after its start.
That was one run of ten real processes with three producers, at 20 % loss and on cores that were never idle. A run with one producer held.

**Cause.** The window counts blocks, so small ones push large ones out faster than those can be fetched. Only 32 MiB of pruned blocks [linger](../lingering.md).
The 60 s of `catch-up` are promised for one block in 2 s, so this load is outside the envelope. No gap is silent.

**Fix.** None was tried. Holders would have to keep more for a neighbour that is catching up, on disk or in memory, and both have a promised bound.

**Test.** `so_it_does_during_a_burst_of_small_blocks` in `crates/rhizome-lab/tests/control_plane/returning.rs` is expected to fail: simulated, the node lacks 53 of 64. The test before it has the same node without the burst.
`audit/streams.py` can break *catch_up* for this reason.

**Cost.** None.
