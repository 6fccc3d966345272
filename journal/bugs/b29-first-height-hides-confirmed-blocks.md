# B29. A `first_height` above confirmed blocks hides them from an empty node

**Status:** fixed. **Found by:** the project, as [the cost of an earlier fix](first-height-above-confirmed-blocks.md). The outside tester of the others' leads showed it.

**How it showed.** An empty node with `first_height = 6` had neither a delivery nor a gap for the confirmed blocks 1 to 5. A node whose log had 4,096 records started with any `first_height` below those. Real processes.

**Cause.** The node had only the newest records of its own log to go by.

**Fix.** The log keeps the record of its lowest delivery for good, so a start and `config check` refuse what a reload does. A node that sees a third of the witnesses hold a lower block takes that for the chain's beginning, and reports the gap.
An answer to a poll lists the sender's lowest block even once that is pruned, and an empty node waits for those answers before it passes `first_height`.

**Test.** `nothing_raises_the_first_height_*` and `an_empty_node_reports_the_confirmed_blocks_below_*` in `crates/rhizome/tests/processes/membership.rs`.
`an_empty_node_reports_the_pruned_blocks_below_its_rosters_first_height_as_a_gap` in `crates/rhizome-lab/tests/control_plane/watermark.rs` has the pruned blocks.

**Cost.** One more record, and a few bytes in each poll and its answer. An empty node takes the roster's word if under a third of the witnesses' disks have ever had such a block.
