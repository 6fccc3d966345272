# CR8. Prunings void the cursor of a client that has read every event

**Status:** open. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A sole producer confirmed 5,000 blocks at every tenth height, and rested. Once they had been pruned, the last cursor got `cursor_too_old`, although no event had followed it.

**Cause.** On a sparse chain each pruned block is a record, and 4,096 of those push the last event out of the history.

**Fix.** None. Keeping the last event in force is not enough: after 0.6.0 has rewritten the log, an old delivery that is in force looks the same, and resuming from it could hide a forgotten gap. The log would have to say which event was the last.

**Test.** `prunings_that_are_no_events_leave_the_last_cursor_good` in `crates/rhizome-store/src/tests/retention.rs` is expected to fail.

**Cost.** None.
