# WE2. With no public member, a successor's lost disk stops the network

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** The first producer's term had ended and was pruned. Its successor got a new disk and fetched its window, but no node was ready again, and its `PUT` said `busy`. Real processes, 3 runs of 3.

**Cause.** The successor took itself to be in the first term, and so went by its pins, which all went by it. Pins may not lead such a node into a term.

**Fix.** A producer of a later term polls for itself if it pins every member, as each of several producers must there.

**Test.** `a_hidden_successor_polls_for_itself_before_its_term_and_after_a_lost_disk` in `crates/rhizome-lab/tests/control_plane/word.rs`. Without the fix it fails before the term.
The hang itself did not show in the lab, for a reason that was not found. On real processes the tester's script hangs with only this fix switched off, and passes with it (one run each).

**Cost.** A standby in such a network polls all members before its term too.
