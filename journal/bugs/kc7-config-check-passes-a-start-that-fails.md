# KC7. `config check` passes a directory on which the start fails

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** `segments` or `skips` could not be read. The check exited with 0, and the start with 2.

**Cause.** The check had its own, shorter list of files to read.

**Fix.** It runs the store's own start on a disk that drops every write, and fails if that does after a failed read.

**Test.** `config_check_fails_on_the_unreadable_files_*` in `crates/rhizome/tests/processes/bad_input.rs`.

**Cost.** The check reads the log twice.
