# Z5. The main metric leaves the latest blocks out

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** A node's line was out for 12 s in every 30 s. Its client got 22 of 60 blocks late. The histogram had 0 late of 38, and `status` was healthy. Real processes.

**Cause.** `Vitals` counted only blocks that came live, since the others have no age.

**Fix.** A block that comes by catch-up counts from the last live one below it. Blocks from before the node had caught up after its start, and repairs of lost files, are left out.

**Test.** `a_missed_block_counts_from_the_last_live_one_below_it` in `crates/rhizome-transport/src/sans_io/vitals.rs`.

**Cost.** The time of a missed block is an upper bound. After an outage, `status` is degraded until such blocks are at most one of the last 32.
