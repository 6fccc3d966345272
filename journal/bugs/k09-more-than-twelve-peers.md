# K9. A node exchanges pieces of one block with more than twelve peers

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: 19 peers at the producer in draw 402029, and 13 in draw 400397, which is inside the envelope.

**Cause.** Once a block is no longer live, rule S2 waives the limit for whoever says that it was away or is stuck. The waiver has no bound, and nobody can check
the claim.

**Fix.** None.

**Test.** `a_stalled_block_has_twelve_peers_too` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** After a stall or restarts a node may serve an old block to more than twelve peers. That costs traffic only. Not tried: let such a peer take the
place of one that has left or is idle. That test is expected to fail.
