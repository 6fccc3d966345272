# A damaged block is not repaired on a full disk

**Status:** fixed. **Found by:** a developer.

**How it showed.** On the tests' disk, with no byte free, a block with one wrong bit could not be stored again.

**Cause.** A repair writes a second file, and replaces the first only once that is synced.

**Fix.** If there is no room, and the old file can be read and is wrong, it is removed first. A file whose read fails may be a good copy, so it stays until pruning or the operator makes room.

**Test.** `a_block_with_wrong_bytes_is_repaired_in_their_space` and `a_block_whose_read_only_fails_does_not_make_room_for_its_repair` in `crates/rhizome-node/src/store/tests/full_disk.rs`.

**Cost.** One more read of the damaged file, on a full disk only.
