# C20, P12. `fetching` lasts over 5 s on an island

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Nodes that were cut off together in mid-block said `fetching` for 5.0 to 7.4 s.

**Cause.** They say so while any attempt is open. That lasts 4 s from its last progress, and they trade leftovers meanwhile. By hash, an attempt lasts for as long as the client goes on asking.

**Fix.** An attempt counts as arriving only while a peer has the whole block, or it has made progress in the last second. A search by hash goes by that, and by the offers of neighbours that hold the block. If it has only a stalled attempt, or an offer that was passed on, it says that it cannot tell. A request by height goes by the same rule.

**Test.** `a_block_whose_only_holder_has_gone_is_not_said_to_be_arriving` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`, and the programme `islands` in `audit/`. `a_node_that_is_cut_off_with_a_few_others_soon_stops_saying_fetching` in `readiness.rs` beside it: simulated, `fetching` ends within 4.0 s of the cut.

**Cost.** None.

**Still open.** On real processes on a busy machine, in one run of `islands`, five nodes still said `fetching` until 5.2 to 5.9 s after the cut. Four of them had been catching up. By reading, they were still trading the parts that they had. Ask again.
