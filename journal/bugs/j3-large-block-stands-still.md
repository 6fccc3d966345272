# J3. A block that needs over 4 s of the uplink stands still, and breaks `stable`

**Status:** fixed. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Four nodes had 200 Mbit/s and 20 % loss. Blocks of 128 MiB got 64 % of the rate of blocks of 32 MiB, with 4 s of no progress in mid-block. One run without loss got 45 %.

**Cause.** The stall begins when the producer stores its own block. The rest is from reading. A block that is over 4 s old by then counts as stranded, although it is still leaving. Its transfer is made anew from the first generation, so the tail that all lack comes last.

**Fix.** A block whose pace gives it over 2 s of the uplink is not stranded while it is still leaving: a further source generation has reached a neighbour in the last 1.5 s, or its stream has just grown (`Transfer::is_leaving`). One that stands still is sent again as before, and so is a shorter one that a dip of the line has held up.
In the same case, blocks of 128 MiB now get 12.8 MiB/s, and those of 32 MiB 13.5 (real, one run on three busy cores).

**Test.** `blocks_that_need_over_four_seconds_of_the_uplink_get_four_fifths_of_its_rate` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** A neighbour can put off a resend by false claims. It could already prevent one, by claiming every generation. The feedback then gets the usual answer.
