# MB6. Once its judge has refused 17 old headers, a node asks for no older block

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** A new follower with a window of 700 refused every tenth header. It never got 95 blocks that its pins held, and they ended as gaps.

**Cause.** Only 16 headers below a neighbour's inventory may wait, and refused ones wait until their heights are pruned.

**Fix.** A window that may outreach an inventory has room of its own for refused headers.

**Test.** `headers_that_a_judge_refuses_hide_no_older_block_*` in `crates/rhizome-lab/tests/control_plane/returning.rs`.

**Cost.** Up to `retain_blocks` − 140 more headers in memory for each neighbour.
