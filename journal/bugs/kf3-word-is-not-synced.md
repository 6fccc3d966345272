# KF3. The word gets 204 before it is synced

**Status:** fixed. **Found by:** a tester of numbered starts, on real processes.

**How it showed.** A restored image got a true word while its writes failed. After a restart it signed that height again.

**Cause.** `Node::set_highest_signed` returns once memory has changed.

**Fix.** The call returns once the log has the word.

**Test.** `the_word_is_acknowledged_only_once_it_is_durable` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** One sync for each call, which waits for as long as the disk fails.
