# B5. A start takes a roster that disowns confirmed blocks

**Status:** fixed. **Found by:** the project, as [the cost of an earlier fix](roster-disowns-blocks.md). The outside tester of the others' leads showed it.

**How it showed.** Four nodes restarted with a lower `max_block_size`. The one that lacked five confirmed blocks was ready, and later reported them as a gap. Real processes.

**Cause.** A start only warned, since its disk cannot tell a wrong roster from one that came into force while the node was down.

**Fix.** The witnesses can tell. The node starts, serves its blocks, and goes on listing the disowned ones as held. It is unready, signs nothing and gives no receipt, and it records no consent. That ends with a reload that passes, or by itself once for each block:

- a third of the witnesses have pruned, closed or disowned its height, or
- so many lack it that no quorum has it, or
- this node has pruned it.

Nodes that object list the blocks as held, so they never take each other's word for consent, and a node that lacks the blocks is not ready.
The first rule also lets a node that is behind reload such a roster without `--disown`. That path has no test of its own.

**Argued, and not built.** A start that refuses was tried before, and stranded a relay. One that waits for the witnesses and then exits stops serving the very blocks at stake. To start on the last roster fails when addresses have moved, and admits a stolen key again.
To keep old blocks fetchable under any roster would be best, but needs old generators to travel, and a roster line for stolen keys.

**Test.** The last four in `crates/rhizome/tests/processes/disowning.rs`. `a_start_that_disowns_blocks_*` replaces `a_start_warns_*`, which expected the empty node to be ready.

**Cost.** After a stolen key, restarts alone no longer do: a third of the witnesses need `reload --disown`. A node that holds none of the blocks still takes a wrong roster unasked. If only it has that roster, it is unready and then reports a gap.
