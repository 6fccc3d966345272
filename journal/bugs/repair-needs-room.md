# A damaged block is not repaired on a full disk

**Status:** fixed. **Found by:** a developer. That the first fix fell short was found by a tester of the link and the store.

**How it showed.** On the tests' disk, with no byte free, a block with one wrong bit could not be stored again.
The first fix removed the wrong file to make room. On a full ext4 with three damaged blocks, a trace and slightly longer files took that room, and one block was not back within 12 s (real processes).

**Cause.** A repair writes a second file, and replaces the first only once that is synced.

**Fix.** If there is no room, and the old file can be read and is wrong, it is overwritten where it is, as a single chunk, which makes the shortest file. Only if that fails, as where the file system copies on write, is it removed first. A file whose read fails may be a good copy, so it stays until pruning or the operator makes room.

**Test.** `a_block_with_wrong_bytes_is_repaired_in_their_space`, `a_repair_on_a_full_disk_needs_no_space_but_that_of_the_wrong_file` and `a_block_whose_read_only_fails_does_not_make_room_for_its_repair` in `crates/rhizome-store/src/tests/full_disk.rs`.
Real processes on a full ext4: all three blocks were whole again 4 s after the start, in 3 of 3 runs.

**Cost.** One more read of the damaged file and one copy of the block in memory, on a full disk only. A file that was cut short still waits for room. Where the file system copies on write, another writer can still take the room first (by reading).
