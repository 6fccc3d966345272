# A sought block that has waited its turn takes a detour

**Status:** fixed. **Found by:** a test whose random draws had shifted.

**How it showed.** Simulated. Of 16 blocks that were fetched at once from one slow holder, one or two were also pulled through a relay, which took them from the same holder. That was on 1 of 8 seeds, and on 2 of 8 with the epochs' frames.

**Cause.** A block's pace was timed from its opening, with its wait behind the others. So it was behind schedule before its first piece came. It was excused for 800 ms after the wait, and counted as slow if it took longer than that.

**Fix.** While the line is busy with sought blocks, the pace is timed from the end of the wait.

**Test.** `many_blocks_from_a_slow_holder_come_one_after_another_and_by_no_detour` in `crates/rhizome-lab/tests/control_plane/by_hash.rs` now holds on seeds 1 to 16.

**Cost.** By reading: a holder that streams some blocks and trickles another gets the same time for that one as for a block that has not waited.
