# RT7. A large producer's early block keeps restarted nodes unready

**Status:** fixed. **Found by:** a second tester of the fixes to the witnesses, on real processes.

**How it showed.** A producer with 34 % of the stake had signed a block beyond the horizon, and had restarted. One of four was down while another restarted. Both then stayed unready with all nodes up. Blocks were confirmed. 0.4.0 does not have this.

**Cause.** The fix of [RC3](rc3-restored-witness-votes-at-once.md). After its start the producer cannot tell that the block was premature, and names it as held. With a third of the stake behind it, a returning witness inherits it, and "ready" waits for an inherited block.

**Fix.** A node [fetches what most of the weight holds](../position.md), wherever its position is. It then delivers the block, and is ready.

**Test.** `nor_does_it_keep_one_unready_if_its_producer_has_a_third_of_the_stake` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** Such a block is delivered although it is beyond the horizon.
