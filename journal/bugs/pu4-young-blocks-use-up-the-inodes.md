# PU4. Young blocks use up the inodes, and the node stops storing

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** On 2 GiB of ext4 with 2,048 inodes, a relay stopped at 2,026 of 3,000 blocks, beside 1.8 GiB of free space.

**Cause.** The tail gave way to a lack of bytes only.

**Fix.** Inodes have an allowance like the bytes. A minute of writes that find no room beside free space is taken for a quota. See [the decision](../how-long-blocks-stay.md).

**Test.** `young_blocks_leave_a_large_disk_only_its_margin_and_inodes_too` in `crates/rhizome-lab/tests/control_plane/keeping.rs`, and `a_minute_of_refusals_beside_free_space_is_taken_for_a_quota` in `table/space.rs`.

**Cost.** One more `statvfs` for each block. A node under a quota finds it anew every half hour, by a minute of refused writes. No real quota was tried.
