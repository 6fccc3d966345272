# A block that waited to be signed is delivered after its rival

**Status:** fixed. **Found by:** the audit.

**How it showed.** Two producers raced for heights. One `PUT` waited 7 or 22 s to be signed, and its node meanwhile delivered the winner. The node then signed its own block, and delivered that too.
Real processes on an overloaded machine, twice in 1,691 heights.

**Cause.** The height was checked when the block joined the producer's queue, and not when it left.

**Fix.** If the host has another block at the height by then, the signed one is dropped before it is saved or sent (`Event::Overtaken`), and the caller gets 409.
From then on the block counts as one that the host has asked for. So a rival that arrives in the moments while the block is synced and hashed can still come before it.

**Test.** `nor_is_one_that_waited_to_be_signed` in `crates/rhizome-lab/tests/control_plane/rivals.rs`. No test covers the caller's 409.
