# T17. With two producers, a node that is far behind never learns the position

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** One of two producers returned after a window. A node returned after one of two had died and been retired. An empty relay started after the producer that stayed had restarted. None had caught up after 65 s. Real processes, 3 runs of 3 each.

**Cause.** A height takes two keepers' bulletins, and a sole term is trusted only once the chain is near it. One keeper's word was missing for good.

**Fix.** A node enters a sole term once a quorum of at least two hold a block in it, however far off. One without a host does not do so on its pins' word. A keeper also names the height before each sole term.

**Test.** `a_node_crosses_the_last_turns_*` and `empty_nodes_find_the_producer_that_has_stayed_*` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** None measured.

**Still open.** In each case the node says that it is not ready, and a true position cures it.

- One of two producers that was away for a window waits for its own host. Taking the position from the quorum, without entering any height, cured that and was undone. A tester showed that older blocks then took the places
  of the newest, so that the node was ready without 57 of those. `one_of_two_producers_catches_up_although_*` is expected to fail.
- A follower or hidden member with no host stays behind a retired producer's term, if that producer died early or no longer names its heights. Its pins could otherwise erase it. So does any node if the roster says `given`, by reading.
  `a_follower_crosses_*` is expected to fail. Deleting the retired entry cures this too.
