# The audit's `chores` raises a false alarm

**Status:** fixed. **Found by:** a tester.

**How it showed.** `survived` broke in 3 runs of 3, because a follower said `fetching` in the final reading.

**Cause.** The last block is one that its producer cancels, so it spreads by catch-up, and its 201 needs only five copies. The programme ended with that 201, and the final reading takes only 200 and 410.

**Fix.** The programme waits until every node has that block, for at most the 60 s of `catch-up`. The checks are as they were.

**Test.** The programme itself: every check held, in one run on real processes.

**Cost.** None.
