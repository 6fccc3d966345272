# NA4. A block that its producer cancels in flight can go on at the line's rate

**Status:** open. **Found by:** the audit's `chores`, played by a tester of the core.

**How it showed.** A producer at 20 Mbit/s cancelled a block of 8 MiB after 0.9 s, while its `PUT` was open. From 1 to 3 s later it still moved 2,866 to 4,683 pieces, in three real runs on a busy machine. 0.4.0 moved none, in one run. Nothing was lost, and cancels at other nodes held.

**Cause.** It was not traced. We first took it for [NA2](na2-cancel-before-signing-is-ignored.md), but the block was signed before the cancel. A guess: the neighbours now ask for a stalled block by hash sooner, and a cancel allows that.

**Fix.** None was tried.

**Test.** `cancelled` of the audit's `chores` shows it. CI does not run that, so there is no expected failure.
