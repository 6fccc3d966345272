# A SIGHUP early in a start ends the node

**Status:** fixed. **Found by:** a developer.

**How it showed.** A node that got the signal while it read its roster ended, where it should have reloaded.

**Cause.** The handler was set only after the settings and the roster had been read and checked.

**Fix.** It is set before. The reload follows the start, so a roster that changed meanwhile is taken.

**Test.** `a_sighup_while_the_start_reads_the_roster_is_a_reload_after_it` in `crates/rhizome/tests/processes/membership.rs`, on a real process.

**Cost.** None. Like any program, the command has no handler in its first moments, before it opens a file.
