# A small `max_block_size` keeps few young blocks

**Status:** fixed. **Found by:** [an outside check](../outside-check-of-the-cures.md), on real processes. 0.5.0 keeps fewer still.

**How it shows.** The roster has `max_block_size = 65536`, and five producers put blocks of 1,000 bytes. One would expect nodes to keep 8,192 of them, since that is under the bytes of 158 largest blocks.
They kept 594, which took 2.3 MiB of the 10 MiB that `config check` states. A node that paused for 600 blocks got final gaps for 112 confirmed ones. With the default `max_block_size` it lost none.

**Cause.** Each block counted 16 KiB more than its size. 158 × 65,536 / (1,000 + 16,384) is 595.
So by calculation a pause of 10 s at 160 such blocks a second loses some wherever `max_block_size` is under 172 KiB, and a chain of small blocks is the likeliest to set that.

**Fix.** Only a block and its manifests count against the window's bytes. The 16 KiB count against the half of the disk, and the limit of 8,192 blocks bounds them.

**Test.** `nor_does_it_where_the_largest_block_is_small` in `crates/rhizome-lab/tests/control_plane/young_blocks.rs`.

**Cost.** Up to 128 MiB more of disk, which `config check` states. At the 4 KiB a block that were measured it would be 32 MiB.
