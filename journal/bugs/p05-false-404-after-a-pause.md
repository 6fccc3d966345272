# P5. False 404 and "ready" just after a heal or a short pause

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** For up to 0.45 s after a heal, and after pauses of 3 to 4.5 s, nodes said ready and 404 for confirmed blocks.

**Cause.** A node is out of touch only after 5 s, and one inventory made it informed before it had the headers.

**Fix.** Once a neighbour has listed a height as held, it gives 503, and the node is unready while most hold blocks whose headers it lacks
([R2](r02-stale-position-is-ready.md)).

**Test.** `a_block_that_neighbours_offer_is_not_denied_before_its_header_has_come` in
`crates/rhizome-lab/tests/control_plane/readiness.rs`. The programme `returns` was not run again.

**Cost.** None.

**Still open.** After a pause or a cut of under 5 s, a node can say ready and 404 until the first new inventory comes, and stay ready while the blocks that it missed count as live. Ask again after a
second. It needs the rule of [P3](p03-island-says-ready.md), with lists that are later than the node's last stall.
`a_node_that_was_frozen_for_a_second_denies_no_block` in the same file is expected to fail.
