# K9. A node exchanges pieces of one block with more than twelve peers

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: 19 peers at the producer in draw 402029, and 13 in draw 400397, which is inside the envelope.
Once the checker counted hostile peers, the blocks of a `framer` and a `trapdoor-forger` had 13 too. The one that was read got its last peer after 14 s.
So did a few runs of the regression suite, now 2 of 216. In the two that were read, a polluter linked to a node 6 and 9 s after a block, and was served it. The stored baseline lists those runs as breaking `neighbours`, so on those seeds it would miss an excess of honest peers too.

**Cause.** Once a block is no longer live, rule S2 waives the limit for whoever says that it was away or is stuck. The waiver has no bound, and nobody can check
the claim. In draw 400397 the claim was true: a node that had restarted 0.4 s before the block missed it, and 4 s later pulled it from seven holders. Three of those had twelve peers already.

**Fix.** None.

**Test.** `a_stalled_block_has_twelve_peers_too` in `crates/rhizome-lab/tests/simulator/limits.rs`, and
`a_polluter_that_moves_on_is_no_thirteenth_peer` in `crates/rhizome-lab/tests/attacks.rs`. That takes the place of one with a `framer` and a `trapdoor-forger`, whose eight runs have ceased to show it.
The run of `whoever_takes_far_more_than_its_share_is_shed` has come to show it, so that test now leaves this one breach to the other.

**Cost.** None.

**Still open.** After a stall or restarts, or if a hostile peer says that it was away, a node may serve an old block to more than twelve peers. That costs traffic only. Those tests are expected to fail.
No rule keeps both promises. A member that has lost its disk may find only holders that have served twelve, and `catch-up`, which comes first, says that one of them must serve it. A hostile member can send the very same packets.
Letting it take the place of a peer that has left would not lower the count, which is of all peers ever. An honest asker could try the holders that have room first. That would cure draw 400397 only, and slow catch-up, so it was not built.
