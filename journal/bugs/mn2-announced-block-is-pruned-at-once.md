# MN2. A block is announced as `delivered`, and is 410 a moment later

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** An empty node fetched blocks at the lower edge of the window, announced them, and pruned them at once. A client that read each as it was announced got 410 for 706, at 149 of 375 such nodes.

**Cause.** A missed block was young only until most neighbours had pruned it, and its age counted from its header.

**Fix.** A block is young for `retain_seconds` from its storing, whatever neighbours keep. The run with 375 nodes was not played again.

**Test.** `a_block_that_comes_late_stays_for_its_whole_time` in `crates/rhizome-lab/tests/control_plane/keeping.rs`.

**Cost.** A node that has caught up keeps old blocks for longer, within the limits of young ones.

**Still open.** With `retain_seconds = 0`, or once young blocks are at a limit, the next block can push a late one out at once. `without_young_blocks_one_that_comes_late_can_still_be_read_at_once` is expected to fail.
