# T15. A node with an old roster takes a minority for a quorum

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** Four members grew to ten, and one missed the reloads. On an island of three it said ready and 404. A producer that had missed them got a 201 there, which the others denied. Real processes, 3 runs of 3.

**Cause.** A node counted answers by its own roster alone, although those who gave them knew better.

**Fix.** An answer gives the number of public members by its sender's roster, and counts only towards a majority of that. So do that member's receipts. A witness that is no longer on the list, and is out of touch, has no vote by an old list.

**Test.** `a_node_with_an_old_roster_needs_a_majority_of_the_new_one`, `witnesses_that_have_been_replaced_*` and three tests of rolling changes in `crates/rhizome-lab/tests/control_plane/polls.rs`, and `a_producer_with_an_old_roster_confirms_nothing_*` in `witnesses.rs` beside it.

**Cost.** Polls and answers are 2 bytes longer. While rosters differ by about half their size, the nodes with the smaller one are not ready, and confirm nothing. A producer of four members that has not heard of a fifth needs all three others.
An island on which nobody has the new roster cannot know of it, and a producer learns of it by its next poll, within about 2 s. So the rule to change only a few witnesses at once stands.

**Still open.** Where producers list their `witnesses`, a node that misses reloads which change the lists still goes by its old one. Cut off with most of that, it says ready and 404, and a producer gets a 201 that another can get too.
Real processes showed both, and `a_node_that_has_missed_the_growth_of_a_list_*` is expected to fail. Reload every node before the next change of a list.

Two forms were tried and undone, since testers showed that ordinary rolling reloads then left most nodes unready for over 10 s, or stopped confirmations: comparing lists by their size, and ignoring every witness that is not on its own list.
Not tried: a digest of the list in each answer and receipt, with no vote for a member whose list differs while it is out of touch.
