# C10, U4. A gap is silent after a sole producer's key is replaced

**Status:** fixed. **Found by:** outside review.

**How it showed.** A node missed ten confirmed blocks, and the producer's entry was replaced at once. The node answered 410 for them, and
reported no gap.

**Cause.** Neighbours do not list disowned headers, so the new key signed `previous = 0`, which says that no lower height has a block.

**Fix.** A producer signs only what it knows. It excludes heights only between two of its own blocks, and only while it is the sole
producer. Any other header names the height just below. That needs nothing of the receiver, so it holds on an empty disk too.

**Test.** `no_gap_is_silent_*` in `crates/rhizome-lab/tests/control_plane/watermark.rs`,
`blocks_of_a_replaced_key_that_a_node_missed_are_a_gap` in `crates/rhizome/tests/processes/membership.rs`, and `audit/hosts.py silent_gap`,
3 runs of 3.

**Cost.** A chain whose first block is above height 1 gives one `gap` for the heights below it, since no node can tell that from a replaced
key.

**Since then.** A first block skips from 0 again, which is safe now that [a skip needs a proof](../skips.md).
