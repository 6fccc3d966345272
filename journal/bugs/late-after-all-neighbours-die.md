# A block is late at a node whose neighbours all die while it arrives

**Status:** fixed. **Found by:** a developer, when a fault mix came to fail on its own seed.

**How it showed.** Simulated, in mix 1016817 of the second edition. Sixteen of 22 nodes are killed within a quarter of a second, and one of the rest has a block after 1,569 ms.

**Cause.** Its first new link comes 0.9 s after the header, with a round trip of 196 ms. A new neighbour's ranks took one round trip, and its pieces another. Just before those were due, a better link displaced that neighbour,
and the request began again. That the neighbour was hostile played no part that the log shows.

**Fix.** A node that lacks only a live block's tail asks each new neighbour for it in its first feedback, as a hedge, if the generation's sender is out or gone (R12).

**Test.** `a_node_whose_neighbours_all_die_in_the_middle_of_a_block_gets_it_on_time` in `crates/rhizome-lab/tests/simulator/fault_mixes.rs` plays that mix unchanged, and the block takes 1,216 ms.
`a_new_neighbour_is_asked_at_once_only_for_a_tail_whose_sender_has_failed` in `crates/rhizome-multicast/src/transfer/tests.rs`.
On 24 fresh seeds in which 17 of 22 nodes die during a block of 100 kB, the slowest delivery came 48 to 204 ms sooner on seven, and no later on any.

**Cost.** Up to four new neighbours may each send the same 8 generations. A node that lacks more still waits for ranks first.
