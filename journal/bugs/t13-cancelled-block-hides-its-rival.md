# T13. A node that has cancelled one block, or knows of a dispute, denies the confirmed one

**Status:** fixed. **Found by:** a tester of the core, and for a sole producer a tester of the clients.

**How it showed.** Under `schedule = "any"`, a node that had cancelled one producer's proposal said 404 for the block that another had confirmed there. So did a follower that knew of both and had neither. Real processes, 3 runs of 3 each.
After the first fix, so did a node that had cancelled a block which a sole producer then forgot with its disk.

**Cause.** What excuses a node from fetching a block also let every answer count as a denial. Answers list heights, and no hashes.

**Fix.** A 404 always takes a quorum that do not list the height.

**Test.** `a_node_that_has_cancelled_one_producers_block_does_not_deny_anothers` and the test after it, in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** Such a height gives 503 (`NotReady::Rival`) even if the members have only the cancelled or refused block.
