# A block that waited to be signed is delivered after its rival

**Status:** fixed. **Found by:** the audit.

**How it showed.** Two producers raced for heights. One `PUT` waited 7 or 22 s to be signed, and its node meanwhile delivered the winner. The node then signed its own block, and delivered that too.
Real processes on an overloaded machine, twice in 1,691 heights.

**Cause.** The height was checked when the block joined the producer's queue, and not when it left.

**Fix.** If the host has another block at the height by then, the signed one is dropped before it is saved or sent (`Event::Overtaken`), and the caller gets 409.
Its draft is removed; at first that stayed on disk until 16 others pushed it out. A rival that arrives after the signature [waits](own-block-follows-its-rival.md).

**Test.** `nor_is_one_that_waited_to_be_signed` in `crates/rhizome-lab/tests/control_plane/rivals.rs`. For the caller's answer and the draft, `a_block_that_a_rival_has_overtaken_is_a_conflict_and_leaves_no_file` in `crates/rhizome-node/tests/disk_faults.rs`.
