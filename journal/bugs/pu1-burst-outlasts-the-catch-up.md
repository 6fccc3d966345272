# PU1. After a burst, a node that was away for 20 s loses confirmed blocks

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A node was down for 1,600 blocks of 180 kB, and the chain then slowed to one a second. It fetched about 10 a second from three idle neighbours, and got gaps for 195 to 335.

**Cause and fix.** Those of [DP1](dp1-restart-during-a-burst-leaves-gaps.md). The ration grew only with new blocks, so it fell with the load, and the backlog did not.

**Test.** `a_burst_of_small_blocks_comes_within_seconds_and_each_is_read_about_once` in `crates/rhizome-lab/tests/control_plane/supply.rs`. In the tester's script the node has all blocks after 7 s.

**Cost.** DP1's.
