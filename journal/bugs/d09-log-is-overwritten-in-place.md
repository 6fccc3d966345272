# D9. Nodes whose logs are overwritten in place while they run confirm blocks that a restart loses

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** On real processes, `cp -a backup/. data` ran under all three nodes, and they went on confirming. With an older backup, the blocks since the backup were 404 after a restart.
With a longer log from before a wipe, a block that got 201 *after* the copy was lost too, and other bytes got 200 at its height. One run each.

**Cause.** The copy keeps the inode, which is all that the check of [D8](d08-directory-is-swapped-under-a-node.md) compares.

**Fix.** After each append the log reads back the batch and the slot on either side. If they are not what it wrote, the append fails, and both files are written anew from memory. A read that fails is no alarm.

**Test.** `nodes_whose_logs_are_overwritten_in_place_*` in `crates/rhizome/tests/processes/faults.rs`, and `*_overwritten_*` in `crates/rhizome-store/src/tests/damage.rs`.

**Cost.** Two small reads for each append, not measured. The write that meets the copy fails, so a `PUT` may have to be repeated.
A node that stops before its next record starts from the copy, as from any old backup. A block file that the copy has spoilt is found at its next read.
