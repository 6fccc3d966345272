# CP3. Links time out while their packets wait in the node's own socket

**Status:** partly fixed. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** A member of 13 kept up with ten blocks of 32 KiB a second beside 50 to 55 busy loops. It was paused for 100 blocks of a window of 128. It then lost dozens of links, and reported 24 to 99 confirmed blocks as gaps in three runs.

**Cause.** Each turn reads 256 datagrams and then tends every open block, so the socket falls 1.3 to 1.9 s behind. Links expire by the clock, however much is unread. Their successors start behind the old links' datagrams.

The lag also feeds itself: twelve peers repeat each header and its feedback until the answer comes. In the simulator the node received five times a block's bytes.

**Fix.** A node is *behind* once its timers have been 100 ms late three times within seconds, or its socket has while it is starved. That also counts as starved, which stalls of over 200 ms did not. It says so by a bit in each report.

- Both ends then keep the link for 2.5 s longer.
- Both repeat feedback only once a round trip, and at most five times a second. News still goes at once.
- The node invites one to three holders of a missed block, and more if the block stands still.
- Any node whose datagrams have waited 100 ms reads up to 2,048 in a turn.

A peer that feigns the bit gets fewer repeats, and keeps a silent link for 4 s. It could always keep one by answering.

**What failed.** Simulated, the first rule with only the peers' repeats spaced out still lost two blocks. On real processes, without the last rule and by timers alone, the node lost 36 links and had 98 gaps.

**Test.** `a_starved_node_that_was_paused_gets_every_new_block_of_a_fast_chain` in `crates/rhizome-lab/tests/simulator/crowding.rs`, which lost 24 blocks. The rules have `a_link_outlasts_seconds_of_lag_*`, `a_host_is_behind_after_three_long_stalls_*` and `only_a_thread_that_is_far_behind_reads_on_*`.

**Cost.** A node that dies while it is behind keeps its neighbours' places for 4 s. On a lossy link it repairs more slowly.

**Still open.** Such a node still catches up slowly. Until [blocks were kept by time](../retention-by-time.md), that cost gaps: the node of `it_gets_the_blocks_of_its_pause_too` had 71 to 96 on 0.01 cores, simulated, and now gets every block. The following figures are from before that.
On real processes, on a machine that was busy with other work, the node lost no link and had 8 gaps, beside 43 and 50 loops. Beside 50 it had lost 67 links before, and had 134 gaps.
