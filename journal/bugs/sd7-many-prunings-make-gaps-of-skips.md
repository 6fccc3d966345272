# SD7, LD14. Over 1,024 prunings at once turn proven skips into gaps

**Status:** fixed. **Found by:** the outside testers of disks and of leads.

**How it showed.** A relay had 2,500 blocks at odd heights, and restarted with a short window. It reported 1,024 or 2,048 gaps. A position that jumped in a long window did the same.

**Cause.** The mesh prunes once for each skip. The backlog dropped all waiting prunings at 1,024, and the next one reported their skips as gaps.

**Fix.** The backlog has room for as many prunings as its log can hold blocks. A pruning that excludes no height merges into the next. A full backlog merges the newest and not the oldest, whose blocks were delivered.

**Test.** `notes_come_out_as_they_went_in_while_there_is_room` in `crates/rhizome-node/src/runtime/backlog.rs`, now with 100,000 prunings, and `a_start_that_prunes_thousands_*` in `crates/rhizome-node/tests/disk_faults.rs`.

**Cost.** A disk that fails for days under a chain that skips heights has 1,024 notes waiting, and one for each block that the node may keep.
