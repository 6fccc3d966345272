# T14. One edit of the roster swaps the whole jury

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** The entry of a dead listed witness was deleted, or one producer's list was changed before the other's. Relays on an island then said ready, and 404 for confirmed blocks. Real processes, 3 runs of 3 each.

**Cause.** Either edit made all public members the jury, although only the list had the blocks.

**Fix.** A witness that has left only leaves the jury. After a change to or from a list, a node polls the old jury until that has agreed once more. It skips that only for one change to a list of four or more, and not twice in a row.
Deleted witnesses count as down, and if they are half, the public members stand in.
Testers broke four earlier forms. One stopped at any new block, which an island has too. One waited for deleted witnesses for good, and one left them out of the count. One skipped a single change of a list of three.

**Test.** `the_jury_stays_the_list_*`, `a_node_hears_the_old_jury_once_more_*`, `one_change_of_a_short_list_*` and the two that follow it, in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** After such a change a node denies nothing for a round trip. If the old jury is down for good, it is not ready until their entries are deleted or it is restarted. That includes one dead witness of two, and two of three, and the 503 does not name the cure.

**What stayed open in 0.3.0.** A node that *starts* on such an island with the new roster cannot know the old lists: it looks just like a member of a network that never had them. `a_node_that_starts_on_an_island_*` beside the others is expected to fail. A producer that takes the new roster by a restart forgets the old list in the same way, and may confirm a height that a producer on the island confirms too (`a_producer_that_takes_a_new_list_by_a_restart_*` in `witnesses.rs`). Nor can a majority of the public members know of blocks that only deleted witnesses and the rest have. Change lists while the mesh is whole.

**The cure.** [Epochs](../epochs.md): a disk keeps its epoch across a start, and a list takes office only by a handover. Both expected failures pass. A quorum of new witnesses with empty disks can still found an epoch of their own, unless the roster has `genesis`.
