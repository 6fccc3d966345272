# U14. A new key signs heights that the old one used up

**Status:** fixed. **Found by:** outside review.

**How it showed.** After a producer's key was replaced, the new one signed a second block at an old height, delivered it to itself, and said `unconfirmed` for ever.

**Cause.** Neighbours do not list blocks that the roster disowns, so a new key with an empty directory heard of none.

**Fix.** Witnesses tell a starting producer which heights they have closed or filled, and it refuses those at which no quorum is left. If it learns that only from the receipts, it says 409 then.

**Test.** `a_new_key_is_refused_the_heights_that_the_old_one_used_up` in `crates/rhizome/tests/processes/membership.rs`, and `a_block_from_an_old_disk_is_refused_once_the_witnesses_have_another` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** None.
