# L1. A long partition never heals if both sides get blocks

**Status:** fixed. **Found by:** outside review.

**How it showed.** 26 nodes were split in half for 11 minutes, with a producer on each side. Two minutes after the heal each block still reached 13 nodes, and all said that they were ready.

**Cause.** A settled node probed only neighbours that it had lost in the last ten minutes. A restart lost that memory too, so two halves that had never met stayed apart after a partition of any length.

**Fix.** A node also probes, for ever, the absent members whose lot would win one of its random slots. Both ends compute the lot from the roster, so nothing has to be remembered. Probing every such member, absent or not, was tried first: it kept a healthy graph churning.

**Test.** `a_partition_of_over_ten_minutes_heals_although_both_sides_get_blocks` and `two_halves_that_have_never_met_join_although_both_get_blocks` in `crates/rhizome-overlay/tests/overlay/healing.rs`. Real processes: `audit/links.py partition`, 4 of 4.

**Cost.** A member that is down gets up to four probes in 600 ms from each of the few members at which its lot wins. Not measured.
