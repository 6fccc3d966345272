# U18. After an upgrade, an old gap is reported a second time

**Status:** fixed. **Found by:** outside review.

**How it showed.** A node had reported a gap under `d93c17f`. After the upgrade, the watermark passed those heights and reported them again.

**Cause.** That release reported gaps above its floor, and pruning left out only the delivered heights.

**Fix.** Such a gap stays in force until the floor has passed it, and pruning leaves its heights out.

**Test.** `a_gap_that_an_earlier_release_reported_above_the_floor_is_not_reported_again` in `crates/rhizome-store/src/tests/migration.rs`. The review's upgrade of four real nodes from `d93c17f` gave each gap once in 3 of 3 runs.

**Cost.** None.
