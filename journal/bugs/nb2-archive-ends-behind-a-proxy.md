# NB2. A block that is too large for a proxy ends the archive

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** Behind nginx with the manual's settings, `client.py archive` was asked for a block of 128 MiB. nginx answered its `PUT` with 413, and the archive exited. Archived blocks then got 404. 3 runs of 3.

**Cause.** The manual's limit left no room for the proof. The client outlasted only the node's own `too_large`.

**Fix.** The manual says `145m`. After a proxy's 413 the archive says so, and gives no answer about that block, so its seeker gets 503. Taking the 413 for `too_large` was the other choice, and would deny a block that exists.

**Test.** `an_archive_outlasts_a_block_that_is_too_large_for_its_proxy_*` in `crates/rhizome/tests/processes/proxy.rs`.

**Cost.** Each search for such a block uploads it again. By reading, a proxy that resets the connection in place of a 413 is taken for a node that is down, and holds up the archive's other answers.
