# C16. One hostile producer keeps its neighbours unready

**Status:** fixed. **Found by:** outside review.

**How it showed.** One producer of three signed a dud for each turn, and said that it held it. Its neighbour delivered every honest block,
and was never ready.

**Cause.** A block on offer counted until it had failed twice, and the next dud came sooner.

**Fix.** Among several producers, a block that few neighbours offer does not count while a quorum of settled members lack it ([P3](p03-island-says-ready.md)): it was never confirmed.
Members that have just started may all have lost it, so then it still counts. A node settles once it has the blocks that were on offer when it synced, or they have failed, so later duds do not hold it up.

**Test.** `one_hostile_producer_does_not_keep_its_neighbours_unready` in `crates/rhizome-lab/tests/control_plane/readiness.rs`, and
`a_network_that_starts_beside_a_producer_of_duds_becomes_ready` in `polls.rs` beside it. It has no real-process case.

**Cost.** None.
