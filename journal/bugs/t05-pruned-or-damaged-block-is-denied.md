# T5. 404 for a confirmed block that the others have pruned, or whose file is damaged

**Status:** fixed. **Found by:** a developer, with the sixth edition of the fault mixes.

**How it showed.** A wiped node fetched the newest blocks, and denied the older ones until its own watermark passed them. A node whose only copy was damaged denied a block that it had delivered. Simulated.

**Cause.** A member that had pruned a height counted as one that had no block there. And a damaged file with no offer was a 404 by design.

**Fix.** An answer to a poll says up to where its sender cannot tell, and gives no vote there. A damaged block gives 503 `disk`.

**Test.** `a_wiped_node_with_a_long_window_does_not_deny_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`, and `a_delivered_block_that_is_damaged_everywhere_is_not_denied` in `crates/rhizome/tests/processes/faults.rs`.

**Cost.** Among several producers, a node with a longer window than most says 503 for heights that were skipped and that the others have pruned.
