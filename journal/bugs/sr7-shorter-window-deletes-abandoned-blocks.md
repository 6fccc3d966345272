# SR7. A shorter window deletes abandoned blocks

**Status:** fixed. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** A producer was cut off, accepted 60 blocks, and restarted with `retain_blocks` 8 in place of 64. It abandoned them, and deleted 18. Real processes.

**Cause.** The room for abandoned blocks went by the new setting alone.

**Fix.** The room is at least what the start found in the window, or among the abandoned blocks. It is not their sum, which would grow with every start.

**Test.** `other_blocks_stay_beyond_their_room_until_their_marks_are_deleted` in `crates/rhizome-store/src/tests/abandoned.rs`. It came with a later rule, by which [no block that may be the only copy is removed](../../docs/guarantees.md#when-a-quorum-is-missing).

**Cost.** Abandoned blocks may keep the room of the former settings, which is more than `config check` states, until their marks are deleted.
