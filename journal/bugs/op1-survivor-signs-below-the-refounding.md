# OP1. A sole survivor confirms a height from before its refounding

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** After `refound --above 10`, heights 6 and 7 got second 201s, and 8 a 404.

**Cause.** Only witnesses in an epoch enforced `above`. A lone producer asks none, and a hub has no epoch.

**Fix.** The producer refuses those heights itself, and no node denies them.

**Test.** `a_sole_survivor_signs_and_denies_no_height_from_before_its_refounding` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** None.
