# T15. A node with an old roster takes a minority for a quorum

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Four members grew to ten, and one missed the reloads. On an island of three it said ready and 404. A producer that had missed them got a 201 there, which the others denied. Real processes, 3 runs of 3.

**Cause.** A node counted answers by its own roster alone, although those who gave them knew better.

**Fix.** An answer gives the size of its sender's jury, and counts only towards a majority of that. So do that member's receipts. An island on which nobody has the new roster cannot know of it.

**Test.** `a_node_with_an_old_roster_needs_a_majority_of_the_new_one` and `a_roster_that_lacks_one_new_member_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`, and `a_producer_with_an_old_roster_confirms_nothing_*` in `witnesses.rs` beside it.

**Cost.** Polls and answers are 2 bytes longer. While rosters differ by about half their size, the nodes with the smaller one are not ready, and confirm nothing.
