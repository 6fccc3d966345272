# ST1. A long backlog of unconfirmed blocks hangs its producer

**Status:** open. **Found by:** the outside tester of stress, on real processes.

**How it showed.** With a window far above the default, a producer that had accepted many blocks without a quorum hung.

**Cause,** from reading. The packet thread's work grows with the square of the backlog: `Table::skipped` walks the table for each height that is asked about.

**Left to try.** Walk only the entries that skip heights, and ask for no more receipts at once than can wait.

**Test.** None yet.
