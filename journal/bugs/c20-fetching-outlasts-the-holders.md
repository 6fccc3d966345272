# C20, P12. `fetching` lasts over 5 s on an island

**Status:** fixed. **Found by:** outside review.

**How it showed.** Nodes that were cut off together in mid-block said `fetching` for 5.0 to 7.4 s.

**Cause.** They say so while any attempt is open. That lasts 4 s from its last progress, and they trade leftovers meanwhile. By hash, an attempt lasts for as long as the client goes on asking.

**Fix.** An attempt counts as arriving only while a peer has the whole block, or it has made progress in the last second. A search by hash goes by that, and by the offers of neighbours that hold the block. If it has only a stalled attempt, or an offer that was passed on, it says that it cannot tell. A request by height goes by the same rule.
That left nodes that took over 5 s to trade their parts, 5.2 to 5.9 s on busy machines. Counting an attempt only while the node was up to date by its polls cured islands, but not a slow node whose producer had died in mid-block.
So by height a node now says `fetching` only within 4 s of the header, or while a peer has the whole block. After that it says `not_ready` for as long as pieces come.

**Test.** `a_block_whose_only_holder_has_gone_is_not_said_to_be_arriving` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`, and the programme `islands` in `audit/`. `a_node_that_is_cut_off_with_a_few_others_soon_stops_saying_fetching` in `readiness.rs` beside it: simulated, `fetching` ends within 4.0 s of the cut.
`so_does_one_whose_line_is_slow` follows it. With a line of 8 Mbit/s that took 6.6 to 7.1 s before. On real processes `fetching_ends` then held, in one run of `islands`.
`a_slow_node_soon_stops_saying_fetching_when_the_producer_dies_in_mid_block` is the last case.

**Cost.** A block that needs over 4 s to reach any of a node's neighbours is `not_ready` meanwhile. Both answers are 503.
