# C11 = U3. A higher `publish_copies` lets a 201 rest on one copy

**Status:** fixed. **Found by:** outside review.

**How it showed.** Among eight nodes with `publish_copies = 6`, a producer that was cut off with one neighbour said 201.

**Cause.** It might settle for fewer copies if it could have no more than `publish_copies + 1` neighbours, so raising the setting widened the exception.

**Fix.** Only a producer with the default setting that can never hear from more than two nodes settles, and the quorum of witnesses is needed in any case.

**Test.** `asking_for_more_copies_does_not_confirm_a_block_with_one` in `crates/rhizome-lab/tests/control_plane/receipts.rs`, `a_producer_that_wants_more_copies_does_not_settle_for_one` in `crates/rhizome/tests/processes/copies.rs`, and `one_copy` of `audit/hosts.py`.

**Cost.** None.
