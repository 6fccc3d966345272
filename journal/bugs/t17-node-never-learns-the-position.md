# T17. With two producers, a node that is far behind never learns the position

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** One of two producers returned after a window. A node returned after one of two had died and been retired. An empty relay started after the producer that stayed had restarted. None had caught up after 65 s. Real processes, 3 runs of 3 each.

**Cause.** A height takes two keepers' bulletins, and a sole term is trusted only once the chain is near it. One keeper's word was missing for good.

**Fix.** A node enters a sole term once a quorum of at least two hold a block in it, however far off. One without a host does not do so on its pins' word. A keeper also names the height before each sole term.

**Test.** `a_node_crosses_the_last_turns_*` and `empty_nodes_find_the_producer_that_has_stayed_*` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** None measured.

**Two more cases** stayed open at first. One of two producers that was away for a window waited for its own host. A follower with no host stayed behind the term of a producer that had died early.
Taking the position from the quorum cured the first, and was undone: older blocks took the places of the newest, and the node was ready without 57 of those.

Both now [fetch what the witnesses hold](../witnessed.md), at the cost that is given there. The tests are `one_of_two_producers_catches_up_although_*` and `a_follower_crosses_*` in `terms.rs`, and `witnessed.rs` beside it.
