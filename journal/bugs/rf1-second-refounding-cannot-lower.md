# RF1. A mistyped `refound --above` closes heights for good

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** An operator typed `--above 1010` for 10. A second refounding with the right number said "go on publishing from height 11", and height 11 got 410.

**Cause.** A witness closes all heights up to `above` as it takes office, and kept its closed heights through every later epoch.

**Fix.** A refounding says that nothing above its height has been signed. So a node that moves to one, or to an epoch that descends from it, opens all that it had closed above that height.
Refusing the lower number would have left the chain stuck.

**Test.** `a_second_refounding_opens_the_heights_that_a_mistyped_one_has_closed` in `crates/rhizome-lab/tests/control_plane/refoundings.rs`.

**Cost.** An earlier refounding no longer covers for a later one whose number is too low. `refound` says so when it lowers the number. Witnesses of 0.6.0 keep the heights closed.
