# DP3. One slow neighbour keeps a returning node from catching up

**Status:** fixed where cores are to spare. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Beside a relay on 45 Mbit/s, a returning node lacked 24 of its 64 blocks after 60 s, with over half of its line idle.

**Cause.** A block is passing while over a quarter of the peers lack it. So the node and its holders stood idle for 1.5 s of every 2, although none could help the slow one.

**Fix.** That of [DP2](dp2-short-absence-from-a-busy-chain-leaves-gaps.md). Only a crowded node still goes by what its peers lack, since its cores are needed to relay.

**Test.** `a_slow_neighbour_that_lacks_each_live_block_for_long_holds_back_no_old_one` in `crates/rhizome-lab/tests/simulator/supply.rs`. In the tester's script the node has all 64 after 32 to 34 s.

**Cost.** Live blocks took 0.63 to 0.72 s there, where the tester had measured 0.55 s.

**What is left.** By reading, a crowded node beside such a neighbour still has only a quarter of the time.
