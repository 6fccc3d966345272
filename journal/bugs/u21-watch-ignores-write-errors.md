# U21. `rhizome watch` exits with 0 when its output cannot be written

**Status:** fixed. **Found by:** outside review.

**How it showed.** With its output on a full disk it ended at the first delivery, in silence and with success.

**Cause.** Every error was taken for a reader that had gone.

**Fix.** Only a closed pipe is. Any other error is printed, and the exit code is 2.

**Test.** `watch_fails_if_it_cannot_write_a_delivery` in `crates/rhizome/tests/processes/commands.rs`. Real processes, 3 runs of 3.

**Cost.** None.
