# X4. After a common power loss an empty node catches up on nothing

**Status:** fixed. **Found by:** a tester of the watermark.

**How it showed.** Six nodes lost power, one came back empty, and the hosts said 0. After 60 s the empty node had none of the newest 64 blocks, and was ready.

**Cause.** `entered` and `bulletins` were overwritten in place and never synced.

**Fix.** Both are replaced atomically and synced, on the thread that keeps the notes, so no block waits for it. A write that fails is tried again.

**Test.** `where_the_chain_was_is_remembered_through_power_loss` in `crates/rhizome-store/src/tests/records.rs`, and the tester's case on the disks of `audit/power.py`, 3 runs of 3.

**Cost.** Up to four syncs a second at a node that has a position. Not measured. What was entered in the last second before the loss may still be forgotten.
