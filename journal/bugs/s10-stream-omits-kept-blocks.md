# S10. With a long window, the stream omits blocks that are kept

**Status:** fixed. **Found by:** outside review.

**How it showed.** With `retain_blocks = 4096` and 2,200 blocks, a reader from the start got no event for heights 1 to 152. On a busy node such a reader sometimes got `error` first.

**Cause.** The stream began 4,096 records back, whatever was still in force, and that is the very edge of the history.

**Fix.** A reader from the start gets a copy of all the entries that the log has at that moment, including older ones that are in force. This does not depend on `retain_blocks`. The cursors of those older entries are refused as too old, since entries between them are forgotten.

**Test.** `a_reader_from_the_start_hears_of_every_block_that_is_kept` in `crates/rhizome-node/tests/disk_faults.rs`. The story `stream_omits_held_blocks` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** Memory for the copy until it is read: about 100 bytes for each entry. `seq` may have holes among the older entries. Not measured.
