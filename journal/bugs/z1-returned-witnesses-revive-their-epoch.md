# Z1 = LD2. Witnesses that return after a refounding confirm a height again

**Status:** fixed. **Found by:** the outside tester of the operator's tools, and the outside tester of the leads, on real processes.

**How it showed.** Five lost witnesses of seven started on their own disks, with the newest roster. They were ready, denied a confirmed block, and confirmed another at its height.

**Cause.** A node served the epoch in its record until it could move to a later one, although its roster said that a refounding had ended that epoch.

**Fix.** [An epoch below the roster's `genesis` counts for nothing](../custody.md#ended-epochs).

**Test.** `witnesses_that_return_after_a_refounding_and_a_change_do_not_serve_their_old_epoch` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** None.
