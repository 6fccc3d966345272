# S9 = C18. A `retain_blocks` above 224 does not catch up

**Status:** fixed. **Found by:** outside review.

**How it showed.** All nodes kept 1,000 blocks, and one missed 400. It never fetched the oldest 176, was ready, and answered 404 for them.

**Cause.** An inventory lists 224 heights, and only listed heights were fetched.

**Fix.** A node whose inventory is full also sends a *backlist*: all its heights, 280 to a frame, in rounds. Neighbours ask for the headers and fetch the blocks as they do any others.
Until a neighbour's page for a height has come, a request for that height gets 503.

**Test.** `a_node_that_is_away_for_fewer_than_retain_blocks_misses_nothing` and `a_node_with_the_largest_window_catches_up_through_loss_and_denies_no_block_meanwhile` in `crates/rhizome-lab/tests/control_plane/returning.rs`;
`a_node_that_was_away_for_fewer_than_retain_blocks_misses_nothing` in `crates/rhizome-node/tests/disk_faults.rs`. On real processes, `large_window` of `audit/hosts.py` held in 3 of 3 runs.

**Cost.** Wire: the frame `1d`. A node with 224 heights or more sends each neighbour up to ten of those a second, of about 30 bytes if the heights are consecutive and at most 1,100 if not. Not measured.
