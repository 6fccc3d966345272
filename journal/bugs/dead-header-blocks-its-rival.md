# A node that heard a dead proposal first never gets the confirmed block

**Status:** partly fixed. **Found by:** testers of the core.

**How it showed.** A node had the header of a block that nobody held, and another producer's was confirmed at that height. It never delivered either. If both had the same bytes it did not even say `disputed`, and in the end reported a `gap`. Real processes, 3 runs of 3.

**Cause.** The first header for a height stands. It gave way only to the same producer's header for the same bytes.

**Fix.** After two failed attempts it gives way to any producer's header for the same bytes.

**Test.** `a_node_that_cannot_get_a_block_takes_it_under_another_producers_header` in `crates/rhizome-lab/tests/control_plane/readiness.rs`.

**Cost.** None measured.

**Still open.** A block with other bytes comes only by hash. The node says `disputed` and 503, and as a witness gives no receipt for it. `a_node_that_cannot_get_the_first_block_*` is expected to fail. If its judge refuses the rival, it stays unready until its host cancels the dead proposal.
Giving way to other bytes too was built, and undone, since a tester showed worse bugs in it. A node that was cut off with the loser gave up the confirmed block for good, because a dud looks just like a block that is out of reach. And a witness whose disk hung gave a receipt for the wrong block, so that two were confirmed.
