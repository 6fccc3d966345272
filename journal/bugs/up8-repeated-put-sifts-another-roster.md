# UP8. A repeated `PUT /v1/roster?sift=true` gives another roster

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** A newcomer had the former address of a member that moved. The first request left it out and the repeat admitted it, so that node's roster differed from all others'. With a number, the repeat got 409 `older_roster`. The manual says to put the roster again at each start.

**Cause.** The repeat is sifted against the outcome of the first request.

**Cure to try.** Keep a hash of the last text, seed and number, and answer a repeat with 200. See [the one rule for rosters](up7-reload-takes-a-roster-that-stops-the-next-start.md).

**Test.** `a_sifted_put_that_is_repeated_changes_nothing` in `crates/rhizome/tests/processes/roster_doors.rs`, an expected failure.
