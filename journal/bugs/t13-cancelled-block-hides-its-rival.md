# T13. A node that has cancelled one block, or knows of a dispute, denies the confirmed one

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Under `schedule = "any"`, a node that had cancelled one producer's proposal said 404 for the block that another had confirmed there. So did a follower that knew of both and had neither. Real processes, 3 runs of 3 each.

**Cause.** What excuses a node from fetching a block also let every answer count as a denial. Answers list heights, and no hashes.

**Fix.** Where several producers may sign a height, or one has signed twice, a 404 takes a quorum that do not list it.

**Test.** `a_node_that_has_cancelled_one_producers_block_does_not_deny_anothers` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** Such a height gives 503 (`NotReady::Rival`) even if the members have only the cancelled or refused block. A node that has cancelled a block of a height's only producer still says 404 until it hears that this has signed another.
