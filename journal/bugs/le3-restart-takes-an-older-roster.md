# LE3. A start takes a roster with a lower number

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** A reload refused a roster file with a lower `number`. `config check` passed it, and a restart took it.

**Cause.** Only a reload and a `PUT` call `check_number`, and the disk does not keep the number of a file's roster.

**Cure to try.** Keep the number in a file that 0.6.0 ignores, and check it at a start. A `--replace` must outlast a start. See [the one rule for rosters](up7-reload-takes-a-roster-that-stops-the-next-start.md).

**Test.** `a_start_takes_no_roster_with_a_lower_number` in `crates/rhizome/tests/processes/roster_doors.rs`, an expected failure.
