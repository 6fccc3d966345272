# T15. A node with an old roster takes a minority for a quorum

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Four members grew to ten, and one missed the reloads. On an island of three it said ready and 404. A producer that had missed them got a 201 there, which the others denied. Real processes, 3 runs of 3.

Where producers list their `witnesses`, the same followed missed changes of a list, and two producers got a 201 at one height.

**Cause.** A node counted answers and receipts by its own roster alone, although those who gave them knew better.

**Fix.** An answer gives the number of public members by its sender's roster, and counts only towards a majority of that. So do that member's receipts.
A poll has a digest of the asker's list. A member with another list counts only as of the time when it was last in touch with its own. Its receipt counts only once it has been in touch after it, and never where another producer may sign the height. There a producer that has reloaded confirms nothing until it is in touch itself. A hidden producer hears both from its sentries, and of another list even while they are stale. One that has just restarted cannot take that back.
Two earlier forms were undone, since ordinary rolling reloads then left most nodes unready for over 10 s: comparing lists by their size, and ignoring every witness that is not on its own list.

**Test.** `a_node_with_an_old_roster_*`, `a_node_that_has_missed_the_*`, `witnesses_that_have_been_replaced_*` and the tests of rolling changes in `crates/rhizome-lab/tests/control_plane/polls.rs`, and `a_producer_with_an_old_*`, `a_producer_that_misses_a_leap_*` and `a_hidden_producer_with_an_old_*` in `witnesses.rs` beside it.

**Cost.** Polls and answers are 2 bytes longer. While rosters differ by about half their size, the nodes with the smaller one are not ready, and confirm nothing. A producer of four members that has not heard of a fifth needs all three others.
While lists differ, a 404 took up to 2.1 s on real processes (was 0.4). A producer of shared heights confirms nothing until over half of its jury have its list: for 12 to 16 s, where eleven nodes reloaded 4 s apart. If its old jury is gone for good, it must restart.
While lists differ, a sole producer's 201 waits for the next polls: 1.8 s in the median and 2.4 at most, where it had taken 0.03. A hidden producer whose only sentry restarts in the midst of a change confirms nothing until that is ready: for 57 to 63 s in a tester's runs, where it had been 4 to 9.

**What stayed open in 0.3.0.** Each case needs a list that is out of date by more changes than [the documents allow](../../docs/guarantees.md#who-the-witnesses-are) at once. Each has a test that is expected to fail.

- A quorum of the old list that all have the old roster outvote one who has the new (`most_of_an_old_list_*`). If one vote could stop them, so could one liar. The same goes for a hidden producer's sentries, and for a node that is two lists behind and hears from those that are one behind.
- A producer with an old list confirms a block that has yet to reach the new jury. If that is cut off just then, it denies the block (`*_yet_to_reach_the_new_jury`). Waiting until the jurors are in touch only narrowed this. To wait until their quorums list the block, answers would have to say so. A producer that reloads first is safe.
- A producer learns of its jurors' reload only by its next poll, and may confirm meanwhile (`*_just_before_a_cut_*`): with a cut 0.25 s after the reload, two producers got a 201 in 13 of 16 real tries. A digest in each receipt would close those 2 s, but not the case in which the jurors reload just after their receipts.

**The cure.** [Epochs](../epochs.md): receipts and answers name the one set that is in office, so a node's own roster no longer decides who is enough. The fix above is deleted. The three expected failures pass; `most_of_an_old_list_*` has one more member, since the quorum is now over two thirds.
