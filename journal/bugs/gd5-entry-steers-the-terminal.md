# GD5. A stranger's entry steers the operator's terminal

**Status:** fixed. **Found by:** the outside tester of the guards.

**How it showed.** `roster admit` printed the escape sequences of a bad entry, and `explain --from` those of a trace.

**Cause.** Control characters were filtered at some sources, and not where text is printed.

**Fix.** Every command's error, and the text of `explain`, pass the filter that names have.

**Test.** `a_strangers_entry_cannot_steer_the_terminal` in `crates/rhizome/tests/processes/admitting.rs`. `a_late_block_leaves_a_trace_that_explains_it_after_a_restart` in `crates/rhizome/tests/processes/explain.rs`.

**Cost.** None.
