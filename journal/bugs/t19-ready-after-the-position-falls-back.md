# T19. After all nodes restart, one is ready without a confirmed block

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** The newest block came after a dead producer's turn of 20 heights. All nodes restarted and were given position 0, and one that lacked the block said ready. Real processes, 4 runs of 4.

**Cause.** The position fell back to the last entered block, and answers did not list a block beyond the horizon as held.

**Fix.** They do list one that was found on disk, until 64 new blocks have come below it. One was too few, as a tester showed with a late turn.

**Test.** `a_node_is_not_ready_without_the_block_that_a_restart_of_all_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** A node that lacks such a block is not ready until the hosts name a height near it, or the chain goes on.
