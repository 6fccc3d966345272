# LD5. A power loss makes a node forget its first position

**Status:** fixed. **Found by:** the outside tester of leads.

**How it showed.** The first `PUT /v1/position`, of 5, got 204, and the power went. With its client still down, the node pruned up to 62.

**Cause.** The answer did not wait for the file `given-position`.

**Fix.** Every call waits until that file is durable. The notes thread writes it and tries again, so it no longer stands in line behind old blocks.

**Test.** `the_first_position_is_acknowledged_only_once_its_mark_is_durable` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** The first call on a directory takes two syncs. While those fail, `Node::set_position` waits, and the API answers 503 `slow_disk` after 20 s.
