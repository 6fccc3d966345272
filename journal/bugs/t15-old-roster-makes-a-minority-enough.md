# T15. A node with an old roster takes a minority for a quorum

**Status:** partly fixed. **Found by:** a tester of the core.

**How it showed.** Four members grew to ten, and one missed the reloads. On an island of three it said ready and 404. A producer that had missed them got a 201 there, which the others denied. Real processes, 3 runs of 3.

Where producers list their `witnesses`, the same followed missed changes of a list, and two producers got a 201 at one height.

**Cause.** A node counted answers and receipts by its own roster alone, although those who gave them knew better.

**Fix.** An answer gives the number of public members by its sender's roster, and counts only towards a majority of that. So do that member's receipts.
A poll has a digest of the asker's list. A member with another list counts only as of the time when it was last in touch with its own. Its receipt counts only for 5 s after that, and never where another producer may sign the height.
Two earlier forms were undone, since ordinary rolling reloads then left most nodes unready for over 10 s: comparing lists by their size, and ignoring every witness that is not on its own list.

**Test.** `a_node_with_an_old_roster_*`, `a_node_that_has_missed_the_*`, `witnesses_that_have_been_replaced_*` and the tests of rolling changes in `crates/rhizome-lab/tests/control_plane/polls.rs`, and `a_producer_with_an_old_*` in `witnesses.rs` beside it.

**Cost.** Polls and answers are 2 bytes longer. While rosters differ by about half their size, the nodes with the smaller one are not ready, and confirm nothing. A producer of four members that has not heard of a fifth needs all three others.
While lists differ, a 404 takes up to 2.5 s, and a producer of shared heights confirms nothing until over half of its jury have its list.

**Still open.** An island on which nobody has the new roster cannot know of it. A producer with an old list sees a cut only after 5 s, and a hidden one polls no juror, so it never compares lists.
`a_producer_with_an_old_list_confirms_nothing_just_after_a_cut` is expected to fail. Waiting until the juror's own quorum list the block would close the 5 s, but would add up to 2.5 s to every 201 during every change of lists.
