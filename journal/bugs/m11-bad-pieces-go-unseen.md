# M11. A bad piece can go unseen, so its sender is not cut off

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** A bad piece was dropped unchecked if it came over 2 s after the node had closed the link, if 16 more blocks had left memory after
its own, or if 2,048 strays were waiting. Any neighbour's strays could so hide another's.

**Cause.** The keys of closed links, the manifests of ended transfers and the queue of strays are all bounded.

**Fix.** Strays wait by sender and block, which take turns, and the sender with the most makes room. So only a sender's own flood can hide its pieces.

**Test.** `one_neighbours_strays_do_not_hide_anothers_bad_pieces` in `crates/rhizome-lab/tests/verification/strays.rs`. It has no real-process case.

**Cost.** None measured.

**Still open.** In those three cases the sender keeps a clean record, and may go on being sent pieces. No such piece is ever used or passed on, and
the first bad piece that could be used still cuts it off, so there is nothing for an operator to do. Larger bounds were not tried, since they would
only move the edge: a sender can always wait longer, or send faster than the node verifies. Three tests in the same file are expected to fail:
`a_neighbours_own_strays_do_not_hide_its_bad_pieces`, `pieces_of_a_block_that_left_memory_sixteen_transfers_ago_are_verified` and
`pieces_that_come_long_after_the_node_closed_the_link_are_verified`.
