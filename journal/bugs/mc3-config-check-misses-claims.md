# MC3. `config check` passes an unreadable `claims` or `evidence`

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** The check passed, and the start then failed. For the folder, its error named no file.

**Cause.** Both are read outside the part of a start that the check rehearses.

**Fix.** The rehearsal reads both, and the start names the folder.

**Test.** `config_check_fails_on_the_unreadable_files_*` among the tests of processes has `claims`. The folder has no test.

**Cost.** None.
