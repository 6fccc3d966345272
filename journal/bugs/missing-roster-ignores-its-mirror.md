# A roster that was put is dropped in silence if its file is missing, although its mirror is sound

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** The file `roster` was lost from a data directory, and `roster.mirror` was not. The node started on the old roster file, with no warning and no `file_errors`. With rubbish in that file it used the mirror. The manual's way to drop such a roster is to delete both files.

**Cause.** `GivenRoster::read` takes a missing file for the operator's deletion, on purpose.

**Cure to try.** Use the mirror, or refuse the start. `either_copy_stands_in_for_the_other_and_a_deleted_roster_stays_gone` asserts today's choice, and must then delete both files.

**Test.** `a_roster_whose_file_is_lost_is_not_dropped_while_its_mirror_is_sound` in `crates/rhizome-store/src/tests/given_roster.rs`, an expected failure.
