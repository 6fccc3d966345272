# DK1. A disk that is full for 12 s turns confirmed blocks into final gaps

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** Another program kept a relay's disk full for 12 s, at 30 blocks a second. The relay got 133 to 165 final gaps and deleted over 300 young blocks. Switched off for as long, it lost none.

**Cause.** The tail had half of the free and the taken space, worked out anew after each write, so each failure halved it. Blocks that the node lacked counted as taken, and their heights were closed although that freed nothing.

**Fix.** Only stored blocks count against the disk. Their allowance falls only for a shortage that has lasted a minute, and a height that has no file is closed for space only if that lets blocks between it and the window go. The first fix spared it while no more than a window was stored above it, and the audit's `small_disk` showed that a disk which is smaller than a window then never recovers. See [the decision](../how-long-blocks-stay.md).

**Test.** `a_shortage_of_disk_prunes_young_blocks_only_once_it_has_lasted_a_minute` and `a_full_disk_closes_no_height_whose_block_is_on_offer` in `crates/rhizome-lab/tests/control_plane/keeping.rs`, and the units of `table/space.rs`.

**Cost.** If a disk fills suddenly and for good, the node stores only into the space of expiring blocks for a minute.
