# O7. `rhizome publish FILE`, repeated after the producer was killed, publishes the bytes twice

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The command said "no node answers" and named no height. Run again, it chose the next one. A tester of the store found the same after the new 503 `in_doubt`.

**Cause.** It named the height that it had chosen only after `unconfirmed`.

**Fix.** It names the height after every 503 and whenever no answer comes, and says to give `--height`. Without that flag each run still asks for a new block.

**Test.** `a_publish_whose_outcome_is_open_names_its_height` in `crates/rhizome/tests/processes/commands.rs`.

**Cost.** None.
