# On a fast chain a disk has a few more than 160 block files

**Status:** fixed. **Found by:** a tester.

**How it showed.** A node on a fast chain had 161 or 162 block files, drafts included. The documents promise at most 160.

**Cause.** The mesh lists at most 160, and prunes before it opens the next block. But a file goes only once its pruning is synced, and no block waits for that. [V5](v05-fast-chain-outruns-catch-up.md) left two
places free for those files, but only among the blocks that stay for 2 s. While a neighbour catches up, all 32 stay. By reading, the same holds for the 176 among several producers.

**Fix.** A block that finds every place taken waits for the prunings that are under way (`runtime/places.rs`). The mesh leaves two places free while a neighbour catches up too, so that this is rare.
That takes two blocks from a returning node's margin, and [blocks that linger](../lingering.md) give it far more.

**Test.** `so_it_does_while_a_neighbour_catches_up` in `crates/rhizome-lab/tests/control_plane/returning.rs` found 162 files (simulated).
`a_disk_that_is_slow_to_prune_*` in `crates/rhizome-node/tests/disk_faults.rs` finds 136 for 96 without the wait, on a real node.

**Cost.** A node stores no faster than its disk prunes. Among several producers the wait begins only 64 files later, since early blocks have places of their own.
