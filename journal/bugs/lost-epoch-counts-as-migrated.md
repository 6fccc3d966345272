# An upgraded node that lost its epoch counted as sound

**Status:** fixed before any release. **Found by:** reading the code.

**How it showed.** A directory from an earlier release kept that origin for ever. If the file `epoch` was later gone, damaged, or dropped because the log had lost records,
the node started as one that had just been upgraded. Others counted its disk as sound, and it skipped the rule for empty disks, although it may have given receipts that it no longer knew of.

**Cause.** Nothing but the file itself showed that the directory had had an epoch.

**Fix.** The store labels the directory as this release's own before a save of the epoch returns, and at any start that finds the file, before it drops that.
The epoch's record keeps what the first copy needs of the origin.

**Test.** `a_migrated_directory_that_loses_its_epoch_does_not_count_as_migrated_again` in `crates/rhizome-store/src/tests/epoch.rs` cuts the power at each step. The test after it brings an old log back.

**Cost.** One more rewrite of the log after an upgrade. A whole directory from before its first epoch still looks like an upgrade, and is a fault like any old disk.
