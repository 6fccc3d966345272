# TK8. The archive reports a height as both missed and archived

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** As a lead, and then with a mock node whose watermark rose while the archive read its backlog.

**Cause.** The archive reported all heights up to the watermark at the backlog's end. Some of those came later in the stream, and the node still served them.

**Fix.** It notes the watermark before the backlog's length. The stream accounts for every higher height.

**Test.** `the_python_archive_reports_no_height_as_missed_that_it_goes_on_to_keep` in `crates/rhizome/tests/processes/python.rs`.

**Cost.** None.
