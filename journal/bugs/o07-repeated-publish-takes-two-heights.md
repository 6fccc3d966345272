# O7. `rhizome publish FILE`, repeated after the producer was killed, publishes the bytes twice

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The command said "no node answers" and named no height. Run again, it chose the next one. A tester of the store found the same after the new 503 `in_doubt`.

**Cause.** It named the height that it had chosen only after `unconfirmed`.

**Fix.** It names the height after every 503 and whenever no answer comes, and says to give `--height`.
That was only advice (B34): the outside tester of the leads ran the same command again, and got two heights. So without the flag it now looks for the bytes' hash in the node's log, and puts them at that height again.
It first waits for a newest block that is signed and not yet delivered. A stream is held back while it equals the newest block's beginning, and is not compared with older ones.
Requiring `--height` would have broken every script that leaves it out. A note of open outcomes on the client's disk would be lost in a container.

**Test.** `a_publish_whose_outcome_is_open_names_its_height` and `a_publish_that_is_repeated_after_an_open_outcome_takes_one_height` in `crates/rhizome/tests/processes/commands.rs`.

**Cost.** The same bytes as a second block need `--height`. Without it, the command reads the log, of up to 4,096 records.
