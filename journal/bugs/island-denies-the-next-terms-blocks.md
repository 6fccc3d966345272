# An island denies the blocks of a later term that has another jury

**Status:** fixed. **Found by:** a tester of the operator's changes.

**How it showed.** A producer listed four witnesses, and its next key listed none. It was cut off with three of them before its term ended. The next key got a 201, and the island said ready and 404. Real processes, 3 runs of 3.

**Cause.** A node polls the jury of its own next height, whichever height is asked for.

**Fix.** It denies no height of a later term that has another jury.

**Test.** `an_island_denies_no_height_of_a_later_term_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** Such a height gives 503 until the chain reaches that term.

**What stayed open in 0.3.0.** The island still says ready, and the test after that one is expected to fail. To the next key, an old jury that is cut off looks just like one that is dead. So the only cure is to make it wait for that jury, and then no standby could take over from a producer that has died with its witnesses. Give every term the same list.

**The cure.** [Epochs](../epochs.md): the next term's witnesses confirm nothing until a quorum of the old ones have moved on, and those then count in no read. `nor_is_it_ready_once_that_term_has_begun` passes with a new setup, and `a_later_term_confirms_nothing_*` has the old one.
