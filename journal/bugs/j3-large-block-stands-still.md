# J3. A block that needs over 4 s of the uplink stands still, and breaks `stable`

**Status:** open. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Four nodes had 200 Mbit/s and 20 % loss. Blocks of 128 MiB got 64 % of the rate of blocks of 32 MiB, with 4 s of no progress in mid-block. One run without loss got 45 %.

**Cause.** The stall begins when the producer stores its own block. The rest is from reading. A block that is over 4 s old by then counts as stranded, although it is still leaving. Its transfer is made anew from the first generation, so the tail that all lack comes last.

**Fix.** None has been tried. A block that is still being served should not count as stranded.

**Test.** `blocks_that_need_over_four_seconds_of_the_uplink_get_four_fifths_of_its_rate` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail. Simulated at 50 Mbit/s, blocks of 32 MiB get 72 to 75 % on three seeds, and blocks of 8 MiB get 100 % on one. The tester's sizes give 68 and 100 %.
