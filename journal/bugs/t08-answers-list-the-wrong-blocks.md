# T8. Answers to polls left out blocks that exist, and listed some that nobody can get

**Status:** fixed. **Found by:** a tester of readiness.

**How it showed.** A deleted producer's confirmed block got 404 at a node that had missed it. And a node stayed unready for a block at a wrong position, or one that was lost with its producer's disk, which the fix of [P3](p03-island-says-ready.md) caused. Real processes, 3 runs of 3.

**Cause.** One list served both to say what a node must fetch, and what it may not deny.

**Fix.** An answer has two: the blocks that its sender can supply, and the other heights at which it has delivered one.

**Test.** `a_block_of_a_producer_that_has_been_deleted_*` and `a_block_that_was_lost_with_its_producers_disk_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** A byte in each poll and answer.
