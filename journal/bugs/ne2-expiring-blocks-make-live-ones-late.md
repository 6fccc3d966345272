# NE2. A starved node on a narrow line gets live blocks late while it catches up

**Status:** partly fixed. **Found by:** a tester of [ME3](me3-hiccups-slow-down-catch-up.md)'s fix, on real processes.

**How it showed.** A wiped node had 20 Mbit/s, a delay of 105 ms and 10 % loss, on a chain of 10.5 Mbit/s and a busy machine. Of 67 live blocks, 3 to 16 were late in five runs, by up to 1.2 s. Before that fix it was 0 to 12, in five runs.

**Cause.** At a starved node, blocks that are about to be pruned gave way only once a live one had taken 1 s.

**Fix.** That rule is gone, and [old blocks get the slack](../slack.md). Simulated, an empty disk makes 1, 1, 2 and 2 of 50 blocks late on seeds 1 to 4, by at most 161 ms. It made 7 late on seed 1.

**Test.** `a_stalling_node_on_a_narrow_line_gets_live_blocks_on_time_while_it_catches_up` in `crates/rhizome-lab/tests/simulator/crowding.rs` is expected to fail. It has blocks of half the size, and demands that an empty disk makes no more late than a kept one, on eight seeds.

**Still open.** Those few, which we did not trace. Such a line is a tenth of what `on-time` allows for. The real run was not repeated.
