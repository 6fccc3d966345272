# NB4. One damaged block that nobody else has stops `client.py follow`

**Status:** fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** A block's file rotted at a node with a longer window than the others. After 65 s `follow` had saved 4 of 269 blocks. 3 runs of 3.

**Cause.** The node answers 503 `disk` for as long as it keeps that height, and the client waited out every 503.

**Fix.** After `disk` it asks by the event's hash, which reaches archives too. A 404 is then reported as `missed`, as `archive` does. A read that has only failed gets no 404, so it is still waited out.

**Test.** `the_python_follower_reports_a_lost_block_*` in `crates/rhizome/tests/processes/archive.rs`.

**Cost.** If the only other holder is down just then, the height is reported as missed although the node may mend it later.
