# MA4. Three nodes confirm with one other copy, although the settings ask for two

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** With `publish_copies = 2` and one of three down, a block got 201.

**Cause.** The rule that lets three nodes spare one could not tell that setting from the default.

**Fix.** It applies only to the default.

**Test.** `three_nodes_do_not_settle_for_one_copy_*` among the tests of processes.

**Cost.** Three nodes with that setting confirm nothing while one is down.
