# KF1. Twins both get a 201 after a word during a partition

**Status:** open. **Found by:** a tester of numbered starts, on real processes.

**How it showed.** Among three equals, each twin reached one other member, and a copy of the current disk got the word. Both got 201 at one height.

**Cause.** From reading: `look_for_twin` accepts the saved number, although no round was won.

**Fix.** None has been tried.

**Test.** None yet.

**Cost.** None.
