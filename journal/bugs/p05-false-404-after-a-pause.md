# P5. False 404 and "ready" just after a heal or a short pause

**Status:** fixed. **Found by:** outside review.

**How it showed.** For up to 0.45 s after a heal, and after pauses of 3 to 4.5 s, nodes said ready and 404 for confirmed blocks.

**Cause.** A node was out of touch only after 5 s, and one inventory made it informed before it had the headers.

**Fix.** A 404 takes a poll that is later than the request ([P3](p03-island-says-ready.md)). After a freeze of a second, only later polls make a node ready.
A height that a neighbour lists as held gives 503 ([R2](r02-stale-position-is-ready.md)).

**Test.** `a_node_denies_no_confirmed_block_however_lately_it_was_cut_off` in `crates/rhizome-lab/tests/control_plane/polls.rs`, `a_node_that_was_frozen_for_a_second_denies_no_block`
in `readiness.rs` beside it, and the programme `returns` in `audit/`.

**Cost.** After a freeze a node is not ready for a round trip.
