# HF2. A returning node deadlocks with a host that learns the next roster from the chain

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Block 40 admitted a producer, and a node was down from block 20 to 520. It never fetched block 21, so its host never reached block 40.

**Cause.** The newest headers did not fit the node's roster, so it never synced. Until then it asked for nothing below the newest 224.

**Fix.** The heights next to the host's position are requested from the start, and all others once the node is synced or 3 s have passed. A new roster puts the headers that were turned away in line again. See [the list of owed blocks](../owed-blocks.md).

**Test.** `a_host_that_learns_the_next_roster_from_a_block_gets_that_block` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** None known. Such a node is still not synced, and signs nothing, until it has the roster.
