# A small `max_block_size` keeps few young blocks

**Status:** open. **Found by:** [an outside check](../outside-check-of-the-cures.md), on real processes. 0.5.0 keeps fewer still.

**How it shows.** The roster has `max_block_size = 65536`, and five producers put blocks of 1,000 bytes. One would expect nodes to keep 8,192 of them, since that is under the bytes of 158 largest blocks.
They kept 594, which took 2.3 MiB of the 10 MiB that `config check` states. A node that paused for 600 blocks got final gaps for 112 confirmed ones. With the default `max_block_size` it lost none.

**Cause.** By reading, each block counts 16 KiB more than its size, as the manual now says. 158 × 65,536 / (1,000 + 16,384) is 595.
So by calculation a pause of 10 s at 160 such blocks a second loses some wherever `max_block_size` is under 172 KiB, and a chain of small blocks is the likeliest to set that.

**What to do.** Raise `max_block_size` or `retain_blocks`.

**Test.** None yet.
