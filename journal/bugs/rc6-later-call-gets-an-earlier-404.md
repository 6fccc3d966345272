# RC6. A read by hash gets the 404 of an earlier search

**Status:** fixed. **Found by:** the outside tester who judged a record of requests against the promises.

**How it showed.** A client asked for a block that was not yet published. 4.9 s later the block got its 201, and a request that began after that got 404 in 0.1 s. Real processes, with no fault: 23 of 24 requests.

**Cause.** A later call joined the running wait, and shared its end and its verdict. `/proof`, `Node::fetch` and `Transport::fetch` use the same wait.

**Fix.** Calls still share the floods and the transfer. But each has its own 5 s, and counts only the floods, the look-up in the store and the witnesses' word that came after it. `Fetched::calls_until` says which calls an answer is for.

**Argued, and not built.** To give later callers 503 when the first search ends breaks the 3 s of `by-hash`. To queue them for a second search takes up to 10 s. To judge all by the latest call lets two polling clients keep each other from ever getting a 404.

**Test.** `a_later_call_does_not_get_the_denial_of_an_earlier_one` and `calls_that_overlap_*` in `crates/rhizome-lab/tests/control_plane/denials.rs`.
`the_host_is_answered_once_*` in `search/tests.rs` asserted the shared answer, and is now `each_call_is_answered_once_*`.

**Cost.** A call that joins a search for an absent block waits its full 5 s. One that comes within a round trip after a flood has no time for two more, and gets 503.
