# C20, P12. `fetching` lasts over 5 s on an island

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Nodes that were cut off together in mid-block said `fetching` for 5.0 to 7.4 s.

**Cause.** They say so while any attempt is open. That lasts 4 s from its last progress, and they trade leftovers meanwhile. By hash, an attempt lasts for as long as the client goes on asking.

**Fix.** An attempt counts as arriving only while a peer has the whole block, or it has made progress in the last second. A search by hash goes by that, and by the offers of neighbours that hold the block. If it has only a stalled attempt, or an offer that was passed on, it says that it cannot tell.

**Test.** `a_block_whose_only_holder_has_gone_is_not_said_to_be_arriving` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`, and the programme `islands` in `audit/`.

**Cost.** None.

**Still open.** By height, a client sees 503 `fetching` for up to 2.9 s longer than promised, and should simply ask again.
`a_node_that_is_cut_off_with_a_few_others_soon_stops_saying_fetching` in `crates/rhizome-lab/tests/control_plane/readiness.rs` is expected to fail.
