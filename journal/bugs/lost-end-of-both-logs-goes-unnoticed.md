# If both logs lose their last records, nothing notices, and a height is signed twice

**Status:** fixed. **Found by:** a tester who checked a record of requests to 0.6.0.

**How it showed.** With the last sectors of both copies zeroed, the start said nothing, old cursors stayed valid, and other bytes got a 201 at a height that had been signed.

**Cause.** Lost records were counted only below the newest that was found, although `deliveries.counted` showed the loss.

**Fix.** Records up to the one that has counted are taken for lost, like any other hole.

**Test.** `records_that_are_lost_from_the_end_of_both_copies_void_all_cursors_too` in `crates/rhizome-store/src/tests/damage.rs`.

**Cost.** Old logs that are restored beside a newer `deliveries.counted` void all cursors.
