# P8 = K4. By hash, 404 for a block that is arriving, or after a pause

**Status:** fixed. **Found by:** outside review.

**How it showed.** A node that was paused for 5.2 s, or was pulling the very block over a slow line, answered 404. So did 25 requests of a node that returned to many disputed heights.

**Cause.** Every search ended after 5 s with the same "no block", whatever had happened.

**Fix.** A search ends in `Arriving` if the node has an offer or a transfer of the block. It ends in `NotFound` only if the node was ready throughout, never went 1 s without an upkeep,
always had a neighbour that was not silent, and heard half of its neighbours pass the query on at least 2 s before. Otherwise it ends in `Unknown`. Over HTTP those are 503 `fetching`, 404 and 503 `not_ready`.

**Test.** `a_node_that_was_paused_or_cut_off_does_not_deny_a_block`, `a_block_that_is_on_offer_is_not_denied_however_slowly_it_comes` and `a_node_denies_only_the_blocks_for_which_it_could_ask_the_whole_mesh` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`;
`a_block_that_neighbours_hold_is_never_called_not_found` in `crates/rhizome-lab/tests/simulator/finishing.rs`. On real processes, in one run of `returns` in `audit/run.py`, all three paused askers got 503. Three runs of `lifeboat` and two of `slow` gave no 404 by hash.

**Cost.** API: two new errors, and `Fetched::block` is a `Result`. One neighbour that offers a block falsely turns a 404 into a 503. A node that asks for many blocks at once denies at most 28 in 5 s.
