# K7. The backlog after a pause or a crash is late

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: in four draws 16 to 40 MiB were published within 2 s after the producers had been paused or killed, and the p99 was up to 2,251
ms. The test of a pause judged only `recovers`. With all promises it broke `on-time` on 2 of 6 seeds and `lean` on 3.

**Cause.** A block is accepted although it may wait 1.2 s for its turn (`produce/queue.rs`), and each producer's window sees only its own blocks.

In one traced pause, the late block waited 615 ms for the one before, had the uplink for 481, and needed 467 for its hops, where 220 is usual. Honest nodes had penalties of up to 450 for the blocks that had
gone out while the producer's links were coming back, and its rate had been cut by a fifth.

**Fix.** None. We tried scoring no peer whose link is younger than the block, or for a block that is sent again. Of twelve simulated seeds of the pause, `on-time` then broke on 2 in place of 4 and `lean` on 1 in place of 3,
but the worst p99 rose from 1,729 to 2,272 ms. A hostile peer could also escape its score by renewing its link. So it was left out.

**Test.** `the_backlog_after_a_pause_or_a_crash_is_on_time` in `crates/rhizome-lab/tests/simulator/limits.rs`. `the_blocks_that_a_pause_held_up_are_on_time` and
`a_block_that_a_pause_left_half_sent_is_lean` in `crates/rhizome-lab/tests/simulator/congestion.rs`.

**Cost.** None.

**Still open.** When a client puts its backlog at once, those blocks can take over 2 s. Later ones are on time. A client can space them by a second or more.
Those tests are expected to fail.
