# U22. After `cursor_too_old` the Python client skips heights in silence

**Status:** fixed. **Found by:** outside review.

**How it showed.** 350 heights were neither saved nor reported as `missed`.

**Cause.** It read the log again from its oldest record, and took no account of the events that the log had forgotten.

**Fix.** After a refused cursor it saves every block that the node holds, finds the watermark, and reports each height below it that it has neither saved nor
reported. An empty file `missed-FROM-TO` records each report, so a crash loses none and none is repeated. The refused cursor stays on disk until that is done.

**Test.** `the_python_client_saves_or_reports_each_height_once_after_its_cursor_has_become_too_old` in `crates/rhizome/tests/processes/python.rs`. The case that
first showed it, with 2,399 blocks on real processes, lost no height in 3 runs of 3.

**Cost.** The directory has the `missed-` files too. After a refused cursor, heights that a sole producer skipped are reported as missed.
