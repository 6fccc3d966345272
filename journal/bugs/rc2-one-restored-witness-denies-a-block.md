# RC2. One restored witness of four has confirmed blocks denied

**Status:** fixed. **Found by:** the outside tester who judged a record of requests against the promises.

**How it showed.** The stakes were 30, 30, 20 and 20. One heavy witness missed 100 blocks, and the other was restored from a backup. Both became ready, were cut off together, and said 404 for over 20 confirmed blocks. Real processes, 3 runs of 3.

**Cause.** A 404 took over half of the stake. That shares only a sixth with the quorum that has confirmed a block, so one old disk of four was enough.
A 404 by hash asked no witness at all. It took "ready" and the neighbours' silence, so it could hide a confirmed block with no faulty disk.

**Fix.** A denial takes a quorum, which shares over a third with any other. "Ready" stays at half.

- By height, the polls go on until a quorum have answered.
- A pin's answer is firm only if it rests on a quorum. Otherwise it still keeps the follower ready.
- By hash, a search that has flooded twice in vain canvasses the witnesses, through its pins if need be. Polls would not do, since they name no hash, and a loser at a used height could then never be denied.

**Test.** `a_majority_that_is_no_quorum_*` and `a_confirmed_block_is_not_denied_by_hash_*` in `crates/rhizome-lab/tests/control_plane/denials.rs`, with followers.
`a_majority_stays_ready_without_the_producer` asserted a 404 from four of seven. It now asserts a 503, and the 404 from five.

**Cost.** With a third of the stake away, or on 0.4.0 if the read is by hash, a 404 becomes a 503. A 404 by hash costs one request to each witness.
Transports and rosters without epochs still go by a majority. Of three equals, one old disk is a third, and can still cause a false 404.
