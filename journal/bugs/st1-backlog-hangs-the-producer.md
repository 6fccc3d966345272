# ST1. A long backlog of unconfirmed blocks hangs its producer

**Status:** fixed. **Found by:** the outside tester of stress, on real processes.

**How it showed.** With a window far above the default, a producer that had accepted many blocks without a quorum hung.

**Cause.** Every 100 ms the producer began a wait for each unconfirmed block, and threw away all beyond 256. Each wait walked the table several times: in `Table::is_skipped`, and in `is_left_behind`.

**Fix.** The review asks about the oldest 255 blocks and the probe. A later block is not judged by silence until it has been asked about for 10 s.
The table keeps the promised skips as spans, which a delivery or a removal makes it work out anew. Only a client's wait asks whether its block is left behind.

**Test.** `the_work_grows_no_faster_than_the_backlog` in `crates/rhizome-lab/tests/control_plane/backlogs.rs` counts looks at the table's entries in 10 s, beside 126 and 1,260 blocks.
Simulated, the producer's were 2.4 and 457 million, and are 0.5 and 4.0 million. The next test confirms the whole backlog after the heal.

**Cost.** None. Each signature, delivery and release still walks the window once.
