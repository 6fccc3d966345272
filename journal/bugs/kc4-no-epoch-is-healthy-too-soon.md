# KC4. Without epochs, disks that are replaced in turn lose blocks

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With one public member and windows of 1,000, each node was healthy with 140 to 340 of 600 blocks. 258 were lost.

**Cause.** Only an epoch's witness counted the blocks that it had yet to copy.

**Fix.** A node with no epoch is not healthy while it lacks blocks of its window that a third of its neighbours list. The first version went by the polls' answers, which have room for only the newest runs of a chain that skips heights (KD7), and list blocks that a follower's pins have pruned (KD8).

**Test.** `a_member_without_an_epoch_counts_the_older_blocks_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** None. Such a node still gives receipts meanwhile.
