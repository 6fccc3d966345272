# P9. Overloaded lines carry less than four fifths of what they could

**Status:** open. **Found by:** outside review.

**How it showed.** On real processes, overloaded lines of 100 Mbit/s carried 75 % of what they could, and 66 to 81 % in earlier audits. Simulated, `stable`
broke in 26 of 819 draws.

**Cause.** Not traced.

**Fix.** None.

**Test.** `overloaded_lines_carry_four_fifths_of_what_they_can_on_every_seed` in `crates/rhizome-lab/tests/simulator/limits.rs`. On real processes, the
programme `lines` of `audit/`.

**Cost.** None.

**Still open.** Offered more than its lines can carry, a mesh says `busy` and may deliver only two thirds to four fifths of their capacity. Plan for two thirds.
No fix was tried. That test is expected to fail.
