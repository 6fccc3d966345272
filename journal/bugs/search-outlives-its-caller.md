# Over HTTP, a search by hash outlives its caller, and delivers the block

**Status:** fixed. **Found by:** a tester of the clients of 0.6.0.

**How it showed.** A client asked for a refused proposal and hung up. A second later the node delivered that block, which barred the leader's.

**Cause.** The server allows a client to close its sending side and wait, and cannot tell that from one that has left. So it never dropped the search.

**Fix.** From then on the search goes on as [a read](rs2-read-without-a-token-takes-a-height.md). A client that waits still gets the bytes.

**Test.** `a_search_whose_caller_may_have_left_delivers_nothing` in `crates/rhizome/tests/processes/strangers_reads.rs`.

**Cost.** A client that closes its sending side at once, as `nc -N` does, may get the block with no delivery.
