# HF7 and PU3. Leaders that got a 204 are forgotten far above the watermark

**Status:** fixed. **Found by:** two outside testers of 0.6.0, on real processes.

**How it showed.** With the manual's `height * 256 + round`, a node missed 400 blocks. Its lists got 204, but the oldest heights had no leader at once, and up to 176 blocks never came.

**Cause.** A node kept 65,536 names below its position, which is 256 such blocks. The tail has up to 8,192.

**Fix.** Names are [runs of indices](../keeping-leaders.md), and four million are kept. 0.6.0 still finds in the file those that it would have kept.

**Test.** `the_leaders_of_400_blocks_*` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`, and `a_full_tail_with_256_rounds_to_a_block_*` and `release_0_6_0_gets_the_names_*` in `crates/rhizome-mesh/src/leaders/mod.rs`.

**Cost.** With a full tail of such heights, 8 MB of memory and 4 MB more for each write of the file. A chain that names over 500 rounds for each of 8,192 young blocks still loses the oldest names.
