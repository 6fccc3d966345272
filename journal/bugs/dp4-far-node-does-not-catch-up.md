# DP4. A far node at 30 % loss has a third of its 64 blocks after 60 s

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With round trips of 280 ms, 200 Mbit/s and idle cores, a returning node lacked 42 to 44 of 64 blocks.

**Cause.** Live blocks take 1.1 s there, mostly in round trips, and nothing old was requested meanwhile. Taking over 1 s also stopped the pulls 300 ms before the next.

**Fix.** That of [DP2](dp2-short-absence-from-a-busy-chain-leaves-gaps.md). Only a crowded node winds down.

**Test.** `a_far_node_at_the_most_loss_keeps_that_pace_too` in `crates/rhizome-lab/tests/simulator/supply.rs`, and `only_a_crowded_node_stops_its_pulls_before_the_next_block` in `turns/tests.rs`. In the tester's script the node has all 64 after 41 s.

**Cost.** None that showed: live blocks take 1.0 to 1.1 s.
