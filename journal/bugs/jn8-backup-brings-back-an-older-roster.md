# JN8. A restored backup runs on its old roster beside a newer file

**Status:** open. **Found by:** a reading of the journal, and an outside tester of 0.6.0 showed it.

**How it showed.** A backup held roster 1, which a client had put. The roster file had roster 2, with another producer. The restored node ran on roster 1, and got no further block. `config check` did object. By reading, a lost disk also forgets the named leaders and the choice of format, and the manual's recipe names neither.

**Cause.** At a start a roster that was put outranks the file, whatever their numbers.

**Cure to try.** Let the higher number win at a start, and add the leaders and the format to the recipe. See [the one rule for rosters](up7-reload-takes-a-roster-that-stops-the-next-start.md).

**Test.** `a_restored_backup_starts_with_the_roster_that_has_the_higher_number` in `crates/rhizome/tests/processes/roster_doors.rs`, an expected failure.
