# T17. With two producers, a node that is far behind never learns the position

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** One of two producers returned after a window. A node returned after one of two had died and been retired. An empty relay started after the producer that stayed had restarted. None had caught up after 65 s. Real processes, 3 runs of 3 each.

**Cause.** A height takes two keepers' bulletins, and a sole term is trusted only once the chain is near it. One keeper's word was missing for good.

**Fix.** A node that is over a horizon behind a quorum of at least two takes the position from them, and enters no height by it. One without a host does so only into a sole term, and not on its pins' word. A keeper also names the height before each sole term.
Leading nodes without a host everywhere was tried and undone: old blocks took the places of the newest.

**Test.** `one_of_two_producers_catches_up_*`, `a_node_crosses_the_last_turns_*` and `empty_nodes_find_the_producer_that_has_stayed_*` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** A node whose host stands still while no two keepers agree fills its places with blocks that are not entered, as in [X2](x02-unnamed-blocks-compete-for-places.md).

**Still open.** A follower or hidden member with no host stays behind the turns of a producer that died before it retired. Its pins could otherwise erase it. `a_follower_crosses_*` beside the others is expected to fail. Delete the retired entry, or give the node a position.
