# CP4. A wiped follower that is short of CPU gives up blocks of a fast chain

**Status:** partly fixed. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** Beside 16 to 24 busy loops, a wiped follower reported 6 to 19 of the newest 64 blocks as gaps. Live blocks alone took about four fifths of its 0.05 to 0.06 cores, so some gaps may be forced.

**Cause.** In part it is [CP2](cp2-catch-up-starves-live-blocks.md): 5,700 pieces waited to be verified. From reading, missed blocks also give way to urgent live ones, and there always is one.

**Fix.** Those of CP2 and [CP3](cp3-links-time-out-in-own-socket.md) keep the new blocks in the simulator. On real processes, on a machine that was busy with other work, the follower still had 21 gaps beside 12 loops, and 12 before. The chain ran faster in the first of those runs.
Beside 20 loops it had 79 gaps, 40 of them newer than its start, at 14 blocks a second. Before, it had 53 and 1, at under 10. So a change for the worse is not ruled out.

**What failed.** We let a block that is about to be pruned stop giving way. That saved no block in the simulator, and made the median live block take 841 ms for 330. Real runs had 29 gaps for 21, and 47 for 112 beside 20 loops.
[ME3's fix](me3-hiccups-slow-down-catch-up.md) does that only while live blocks are on time, and saves none here either.
Still untried: leaving out the oldest blocks, which such a node cannot finish before they are pruned.

A tester then ran both builds alternately, four times each. After a wipe the gaps fell from 66 to 85, to 35 to 40. With the disk kept, one run had 12 gaps where the earlier build had none, which is a lead.

**Test.** `a_starved_node_that_lost_its_disk_gets_every_new_block_of_a_fast_chain` in `crates/rhizome-lab/tests/simulator/crowding.rs`, which lost six blocks. In `it_gets_the_newest_64_of_the_earlier_blocks_too` the node lacked 34 to 38 of those on 0.06 cores, simulated. Since [blocks are kept by time](../retention-by-time.md) it gets them all, late. That was not tried on real processes.
