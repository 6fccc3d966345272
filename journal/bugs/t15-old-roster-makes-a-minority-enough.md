# T15. A node with an old roster takes a minority for a quorum

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Four members grew to ten, and one missed the reloads. On an island of three it said ready and 404. A producer that had missed them got a 201 there, which the others denied. Real processes, 3 runs of 3.

**Cause.** A node counted answers by its own roster alone, although those who gave them knew better.

**Fix.** An answer gives the number of public members by its sender's roster, and counts only towards a majority of that. So do that member's receipts. A witness that is no longer on the list says so, and has no vote by an old list.
The first form compared lists by size too. Testers showed that rolling a list in then made nodes unready and stopped confirmations.

**Test.** `a_node_with_an_old_roster_needs_a_majority_of_the_new_one`, `witnesses_that_have_been_replaced_*` and three tests of rolling changes in `crates/rhizome-lab/tests/control_plane/polls.rs`, and `a_producer_with_an_old_roster_confirms_nothing_*` in `witnesses.rs` beside it.

**Cost.** Polls and answers are 2 bytes longer. While rosters differ by about half their size, the nodes with the smaller one are not ready, and confirm nothing.
An island on which nobody has the new roster cannot know of it, and a producer learns of it by its next poll, within about 2 s. So the rule to change only a few witnesses at once stands.
