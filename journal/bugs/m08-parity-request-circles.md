# M8. Two honest nodes pass a request for parity to and fro for ever

**Status:** fixed. **Found by:** outside review.

**How it showed.** In one seed of 461 of the stateful fuzzer, two nodes that held a block exchanged 150 frames a second about it, and kept it in
memory for good.

**Cause.** Each wanted a parity generation only while the other requested it, and each change sent feedback.

**Fix.** A node passes on requests for parity only while the block is live, as the protocol already said.

**Test.** `a_whole_block_wants_parity_for_a_peer_only_while_it_is_live` in `crates/rhizome-multicast/src/transfer/tests.rs`, and the fuzzer's seed in
`crates/rhizome-lab/tests/tamper.rs`. It has no real-process case.

**Cost.** None.
