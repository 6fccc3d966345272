# S16. If the first start fails at one point, the data directory's name is never synced

**Status:** fixed. **Found by:** outside review.

**How it showed.** The first start ended between `mkdir` and the parent's sync. A later loss of power took the whole directory. This was on the model disk only.

**Cause.** Only the start that made a directory synced its parent.

**Fix.** Every start that finds no log syncs all the directories above the data directory.

**Test.** The story `first_start_is_cut_short` of `audit/power_cases.py` held in 3 of 3 runs on real processes. CI runs it. No Rust test can see this sync.

**Cost.** A few more syncs at the first start.
