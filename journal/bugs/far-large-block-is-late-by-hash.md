# A large block from a far holder takes over 3 s by hash

**Status:** open. **Found by:** measuring the fix of [C21](c21-false-offers-hide-a-holder.md).

**How it showed.** Simulated, among 100 honest nodes at 300 Mbit/s and 20 % loss, with round trips of up to 300 ms: of 20 requests for 8 MiB that one node held, 12 took over 3 s, and the slowest 4.6 s. Over two hops of 200 ms it takes 3.6 s.

**Cause.** Not traced. By reading, the query, the offer and the first request each cross every hop, and then the window of each hop (R14) begins at 16 generations and grows by the round trip.

**Fix.** None was tried for that. One run got no block in 5 s, since single copies of one manifest were lost in a row, each a round trip or more apart, and its pieces expired twice. After three lost copies, a peer that searches now gets three at a time.

**Test.** `a_large_block_comes_within_3_s_over_two_long_lossy_hops` in `crates/rhizome-lab/tests/control_plane/by_hash.rs` is expected to fail.

**Cost.** None.

**Still open.** The block comes, later than `by-hash` says. Ask again after a 503, or pin a node that keeps old blocks.
