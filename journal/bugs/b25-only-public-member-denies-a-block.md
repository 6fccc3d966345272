# B25. The only public member denies a confirmed block, if no long list of witnesses helps it

**Status:** fixed. **Found by:** the project, as [the cost of an earlier fix](hub-polls-pins-that-are-no-witnesses.md). The outside tester of the others' leads showed it.

**How it showed.** Seven hidden members pinned one public member. It came back empty beside the four that had missed a block, was ready, and answered 404. Real processes.

**Cause.** The producer confirms with that member alone, or with a short list. The member polled most of its pins, which need not meet those.

**Fix.** The layout is made safe, and not refused. After a start the member also needs the vote of each producer that it pins, or of enough of that producer's witnesses to meet every quorum. From then on it has every confirmed block itself.

**Test.** `without_such_a_list_it_waits_for_the_producer` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** If that member restarts while a producer is down, nobody is ready until the producer is back or is unpinned. A common list of four witnesses, or a second public member, avoids that. A change of lists still takes a refounding.
