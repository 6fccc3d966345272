# With a wide horizon, a node that has missed 300 blocks deadlocks with its host

**Status:** fixed. **Found by:** a tester.

**How it showed.** With a horizon of 256 and a producer that signed no bulletin, a node missed 300 blocks. Its host executed them in order, and waited for block 87 for good. Simulated.

**Cause.** [R8](r08-full-node-deadlocks-with-its-host.md) made a node ask for its host's next heights only if they were entered. These were early. Of an inventory it asked for the newest 192 early heights,
and of a backlist for 17 at random. The next block [has a place](y05-wide-horizon-keeps-more-early-blocks.md), but its header never came.

**Fix.** A node also asks for the 16 lowest heights above its position that a neighbour lists within the horizon, in an inventory or in a backlist.
That alone failed on real processes, in 5 runs of 5, as a tester of the fix showed: the early headers that waited kept the node from asking for heights that its position had passed. They no longer count against those.

**Test.** `a_host_gets_its_next_early_block_*` in `crates/rhizome-lab/tests/control_plane/returning.rs`. Simulated, the host walks through the 300 blocks in 9 s, and in 11 s with a horizon of 1,024. Not run on real processes.

**Cost.** Up to 32 more headers wait for each neighbour, within the same bound. While later blocks fill the early places, the host gets one block at a time.
