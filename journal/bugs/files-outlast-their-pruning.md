# On a fast chain a disk has a few more than 160 block files

**Status:** open. **Found by:** a tester.

**How it showed.** A node on a fast chain had 161 or 162 block files, drafts included. The documents promise at most 160.

**Cause.** The mesh lists at most 160, and prunes before it opens the next block. But a file goes only once its pruning is synced, and no block waits for that. [V5](v05-fast-chain-outruns-catch-up.md) left two
places free for those files, but only among the blocks that stay for 2 s. While a neighbour catches up, all 32 stay. By reading, the same holds for the 176 among several producers.

**Fix.** None. Leaving two places free for a neighbour too kept the test at 160. But it takes two blocks from the margin of a returning node, which V5 shows to be too small already,
and a slower disk breaks the bound again. Simulated, a far node then lost 9 blocks on four seeds, against 8, which is too few to tell. Only a write that waits for the pruning keeps the bound on every disk.
That would add a sync to each delivery of a fast chain, and was not built.

**Test.** `so_it_does_while_a_neighbour_catches_up` in `crates/rhizome-lab/tests/control_plane/returning.rs` is expected to fail. Simulated, with 18 blocks a second and 100 ms for a pruning, a node has 162.

**Cost.** None.

**Still open.** A disk also needs room for the blocks that come during one sync of the log.
