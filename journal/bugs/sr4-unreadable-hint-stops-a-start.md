# SR4. An unreadable hint stops a start

**Status:** fixed. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** With EACCES on `skips`, `entered`, `bulletins` or `confirmed`, a node did not start, though the manual called them dispensable. Real processes.

**Cause.** [An earlier fix](sd4-failed-read-at-a-start-decides.md) took only `neighbours` and `rates` for hints.

**Fix.** `entered`, `bulletins` and `confirmed` are hints too: any crash leaves them behind the node's state. A failed read shows in `file_errors`. An unreadable `skips` still fails the start, since the node's promises rest on it, and the manual says so.

**Test.** `an_unreadable_file_is_shown_and_not_used_and_stops_no_start` in `crates/rhizome-store/src/tests/file_errors.rs`. `starts.rs` lets a start go without one of the three only if it reports that.

**Cost.** One failed read of a hint costs as much time as its loss.
