# A node that heard a dead proposal first never gets the confirmed block

**Status:** fixed. **Found by:** testers of the core.

**How it showed.** A node had the header of a block that nobody held, and another producer's was confirmed at that height. It never delivered either. If both had the same bytes it did not even say `disputed`, and in the end reported a `gap`. Real processes, 3 runs of 3.

**Cause.** The first header for a height stands. It gave way only to the same producer's header for the same bytes.

**Fix.** After two failed attempts it gives way to any producer's header for the same bytes. For other bytes the node [asks members for the names](../inquiries.md) and fetches by hash.
The header gives way once that block is whole, if over half name others and the disk has been handed nothing.

An earlier try gave way to other bytes after failed attempts alone, and was undone, since a tester showed worse bugs in it. A node that was cut off with the loser gave up the confirmed block for good, because a dud looks just like a block that is out of reach. And a witness whose disk hung gave a receipt for the wrong block, so that two were confirmed.

**Test.** `a_node_that_cannot_get_*` in `crates/rhizome-lab/tests/control_plane/readiness.rs`. Those two bugs have tests in `crates/rhizome-lab/tests/control_plane/inquiries.rs`.

**Cost.** If no more than half name others, the rival is delivered but is served only by hash, and gets no receipt.
