# DP2. A node that is away for 40 s from a busy chain over long links loses blocks

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With round trips of 280 ms and two blocks of 2.6 MB a second, a node fetched 80 missed blocks at 10 of 200 Mbit/s, and reported 30 to 36 as gaps. 0.5.0 passed.

**Cause.** Some live block was always passing, so old blocks had only their quarter of the time, in slivers of milliseconds. Each sliver ended by withdrawing all requests, long before a round trip was over.

**Fix.** [Old blocks wait only for cores or a downlink that a live block needs](../supply.md). For the downlink their requests stand. A crowded node gets its quarter in turns of a second.

**Test.** `a_busy_chain_over_long_links_leaves_old_blocks_the_rest_of_the_line` in `crates/rhizome-lab/tests/simulator/supply.rs`, and `requests_get_their_quarter_in_turns_of_a_second` in `slack.rs`. In the tester's script the node has all blocks after 19 s.

**Cost.** The last part of a live block shares the downlink with old ones. [The journal](../supply.md#what-it-costs) has the figures.
