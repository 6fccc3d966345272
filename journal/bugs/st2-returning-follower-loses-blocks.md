# ST2. A returning follower loses blocks that its pins hold

**Status:** open. **Found by:** the outside tester of stress and catch-up.

**How it showed.** All nodes kept 2,048 blocks. A follower missed 1,900 small ones, and returned to a chain of ten a second. It caught up at 33 a second, and yet got 5 to 16 final gaps with one pin, or 2 to 5 with two. The default window did not show it. Real processes.

**Cause,** from reading. The follower opens 48 small fetches for each pin, and a pin reads 32 a second for it. A fetch that loses that race for 4 s counts as failed. `next_missed` then puts the block behind all untried ones, and it is pruned before its turn.

**Proposed fix.** Let a block that most neighbours offer keep its place after a failure, and let holders queue the reads that they put off, oldest first. That has not been tried. Holding back only the follower's watermark was, and left 13 gaps.

**Test.** `a_follower_that_was_away_for_less_than_a_long_window_loses_nothing` in `crates/rhizome-lab/tests/control_plane/returning.rs` is expected to fail.
