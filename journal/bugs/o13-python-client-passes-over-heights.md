# O13. The Python client passes over heights if it has no cursor yet

**Status:** fixed. **Found by:** a tester of the operator's tools and the clients.

**How it showed.** It first ran after 2,599 blocks, and 551 heights were neither saved nor reported. Real processes, 2 runs of 2.

**Cause.** A stream from the start does not say that the log has forgotten events.

**Fix.** Without a cursor, it first reports all that is below the watermark as missed.

**Test.** `the_python_client_reports_what_the_log_has_forgotten_*` in `crates/rhizome/tests/processes/python.rs`.

**Cost.** Those include the heights that a sole producer skipped.
