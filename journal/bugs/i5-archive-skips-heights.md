# I5 and LD16. `client.py archive` skips blocks, and is silent about lost heights

**Status:** fixed. **Found by:** the outside tester of the clients (I5) and the outside tester of the leads (LD16).

**How it showed.** After a sync by hash it said `missed` for 32 blocks that its node still served. After `cursor_too_old`, 1,044 of 2,405 heights were neither `archived` nor `missed`.

**Cause.** It took the status's `oldest_height`, which leaves rivals out, for the watermark. It kept no account of heights, so it could not tell what the log had forgotten.

**Fix.** Only a 410, or a 404 by hash, means that a block is gone. The archive shares `follow`'s account of saved and missed heights. After reading the log from its start it reports all that it lacks below the watermark, and saves no cursor before that.

**Test.** `the_python_archive_keeps_a_block_that_is_served_below_the_oldest_height` and `the_python_archive_keeps_or_reports_each_height_once_after_its_cursor_has_become_too_old` in `crates/rhizome/tests/processes/python.rs`.

**Cost.** The archive's directory gets `missed-FROM-TO` files too.
