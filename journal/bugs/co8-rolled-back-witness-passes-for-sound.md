# CO8. A roll-back turns an emptied witness into a sound one

**Status:** fixed where the roster has a closed `genesis` line. **Found by:** a tester of the core, on real processes.

**How it showed.** Two witnesses of four rolled back to 0.3.0 with empty directories, and upgraded again. With a third that had been down they took office, and denied a confirmed block.

**Cause.** Any directory of 0.3.0 counted as a sound disk, even one that had never linked.

**Fix.** Under a closed line, a migrated disk counts as empty. Without one, it counts as sound only for another migrated witness.

**Test.** `witnesses_that_were_rolled_back_with_empty_disks_do_not_pass_for_sound` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** Add the `genesis` line only after an upgrade from 0.3.0 has a quorum in office.
