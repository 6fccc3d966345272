# KC2. After a short freeze, the metrics call late blocks punctual

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A node was frozen for 2 s over each block. Its client got 8 of 8 late, and the histogram had none late. With freezes of 4 s it said 50 s instead.

**Cause.** The metric used the transfer's clock, which starts when the header is read and believes only a small age. And a block that came by catch-up counted from the last live one, however many outages ago that was.

**Fix.** The mesh notes each block's time of sending, from its first header's arrival in the socket and that header's whole age. Counting only the wait in the socket was not enough.
A catch-up also notes the newest height, so that the next outage counts from there.

**Test.** `a_block_whose_header_waited_for_a_frozen_node_counts_as_late` in `crates/rhizome/tests/processes/monitoring.rs`, and `outages_with_no_live_block_between_them_do_not_add_up` in `crates/rhizome-transport/src/sans_io/vitals.rs`.

**Cost.** A neighbour that is first with a header, and lies about its age, can make that block count as late.
