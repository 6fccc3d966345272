# M11. A bad piece can go unseen, so its sender is not cut off

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** A bad piece was dropped unchecked if it came over 2 s after the node had closed the link, if 16 more blocks had left memory after
its own, or if 2,048 strays were waiting. Any neighbour's strays could so hide another's.

**Cause.** The keys of closed links, the manifests of ended transfers and the queue of strays are all bounded.

**Fix.** Strays wait by sender and block, which take turns, and the sender with the most makes room. So only a sender's own flood can hide its pieces.

**Test.** `one_neighbours_strays_do_not_hide_anothers_bad_pieces` in `crates/rhizome-lab/tests/verification/strays.rs`. It has no real-process case.

**Cost.** None measured.

**Still open.** In those three cases the sender keeps a clean record, and may go on being sent pieces. No such piece is ever used or passed on, and
the first bad piece that could be used still cuts it off, so there is nothing for an operator to do. Three tests in the same file are expected to fail:
`a_neighbours_own_strays_do_not_hide_its_bad_pieces`, `pieces_of_a_block_that_left_memory_sixteen_transfers_ago_are_verified` and
`pieces_that_come_long_after_the_node_closed_the_link_are_verified`.

**Why no node can keep the whole promise.** Take two runs that differ only in the payloads of 20 pieces: an honest peer's valid ones in the first, bad ones in the second.
`fair` says that the node goes on serving the peer in the first, and `cut-off` that it stops in the second. So it must tell them apart, and for that it needs the pieces, the link's keys and the manifest.

- **Old links and old blocks.** A pause or the network can delay an honest peer's pieces for any time, so lateness is no proof. The node would have to keep the keys of every link
  and the manifests of every block for ever, across restarts and pruning. That breaks `footprint`, and the keys would end forward secrecy. Asking the sender for the manifest
  does not help, since it can say that it has pruned it, as an honest peer would have. Any finite bound only moves the edge, and the sender chooses how long to wait.
- **A sender's own backlog.** Honest parents push for as long as a node's workers are held up, so a backlog is no proof either, and a finite queue must drop some of it.
  Adding up the pieces that do not fit would keep the evidence in bounded memory, but one check would then examine more than 20. Credits on the wire would make an
  overflow proof in itself. They would put the verifier's round trip into every push, and a sender could still overflow the socket, where a piece is dropped before anyone knows whose it is.

These were argued, and not built. What can be kept, and is: no bad piece is ever used, and any that the node examines is the sender's last batch.
