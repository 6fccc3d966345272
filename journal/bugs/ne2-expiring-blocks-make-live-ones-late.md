# NE2. A starved node on a narrow line gets live blocks late while it catches up

**Status:** open. **Found by:** a tester of [ME3](me3-hiccups-slow-down-catch-up.md)'s fix, on real processes.

**How it showed.** A wiped node had 20 Mbit/s, a delay of 105 ms and 10 % loss, on a chain of 10.5 Mbit/s and a busy machine. Of 67 live blocks, 3 to 16 were late in five runs, by up to 1.2 s. Before that fix it was 0 to 12, in five runs.

**Cause.** At a starved node, blocks that are about to be pruned now give way only once a live one has taken 1 s.

**Fix.** None. ME3's fix stays, since a gap is worse than a late block, and such a line is a tenth of what `on-time` allows for.

**Test.** `a_stalling_node_on_a_narrow_line_gets_live_blocks_on_time_while_it_catches_up` in `crates/rhizome-lab/tests/simulator/crowding.rs` is expected to fail. With blocks of half the size, an empty disk makes 7 of 50 late, and a kept one 1. It was not played on the code before ME3's fix.
