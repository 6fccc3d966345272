# T14. One edit of the roster swaps the whole jury

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** The entry of a dead listed witness was deleted, or one producer's list was changed before the other's. Relays on an island then said ready, and 404 for confirmed blocks. Real processes, 3 runs of 3 each.

**Cause.** Either edit made all public members the jury, although only the list had the blocks.

**Fix.** A witness that has left only leaves the jury. After a change to or from a list that is by more than one member, a node polls what the roster has left of the old jury until that has agreed once more. A first form also stopped at any new block, and a tester showed that an island has those too. Another waited for deleted witnesses, for good.

**Test.** `the_jury_stays_the_list_when_one_of_its_witnesses_leaves` and `a_node_hears_the_old_jury_once_more_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** After such a change a node denies nothing for a round trip. If the old jury is gone, it is not ready until it is restarted.

**Still open.** Several changes of one witness each during one cut add up unnoticed. And a node that *starts* on such an island with the new roster cannot know the old lists: it looks just like a member of a network that never had them. `a_node_that_starts_on_an_island_*` beside the others is expected to fail. Change lists while the mesh is whole.
