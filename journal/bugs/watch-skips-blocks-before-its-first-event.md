# `rhizome watch` skips blocks if its stream breaks before the first event

**Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** `watch` began at an empty node, and was frozen while the node restarted and 1,600 blocks passed. Its first line was block 235, with no `gap` and no error. Real processes.

**Cause.** With no cursor to resume from, it asked again for a stream from the oldest record. The log had forgotten the first ones by then.

**Fix.** The cursor `0-0`, or `Cursor::START`, is the start of any log, and holds while the log has all its records. `watch` resumes from it, so it prints every event or fails with `cursor_too_old`. So does the Python client's `deliveries`, in which a second tester found the same.

**Test.** `watch_fails_if_the_log_has_forgotten_events_during_a_break_before_its_first` and `watch_begins_with_the_first_block_*` in `crates/rhizome/tests/processes/commands.rs`, and `the_python_client_resumes_from_the_start_*` in `python.rs` beside it.

**Cost.** The API takes one more cursor. After such a break `watch` also fails if the log had forgotten records before `watch` began, or if the node is of an earlier release.
