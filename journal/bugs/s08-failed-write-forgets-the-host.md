# S8. One failed write lets a later start prune past the position

**Status:** fixed. **Found by:** outside review.

**How it showed.** Creating `given-position` failed once. After a restart the node pruned on the sole producer's word, past the position.

**Cause.** Nothing tried the write again, and any error in reading the file meant that there was none.

**Fix.** `Store::tidy` tries again, and only a missing file means no. With `positions = "given"` in the roster, nothing rests on that file
or on the disk.

**Test.** `the_watermark_stays_below_the_position_although_noting_it_failed_once` in `crates/rhizome-node/tests/disk_faults.rs`,
`a_sole_producer_cannot_erase_a_wiped_node_before_its_host_speaks_where_positions_are_given` in
`crates/rhizome-lab/tests/control_plane/watermark.rs`, and `position_note_is_lost` in `audit/power_cases.py`, 3 runs of 3.

**Cost.** None. A sole producer is still trusted by default, so without that line in the roster a disk that never took the file, or is lost,
forgets its host.
