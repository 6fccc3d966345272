# CR6. Blocks near a small `max_block_size` have no tail

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With `max_block_size` at 64 KiB, a member that was paused for 15 s during 400 blocks of 60 kB got a gap for 237.

**Cause.** The tail had the bytes of 158 blocks of `max_block_size` or 8 MiB, whichever was less. The manual promised those of 8 MiB blocks, and the checker had copied the code.

**Fix.** The bytes go by 8 MiB whatever the roster says. The bound on a slow disk's files and the figure of `config check` follow. A host that keeps its blocks in memory stays with the old bytes.
The first fix worked the bytes out once, at the start, and a tester found that a reload which raised `max_block_size` then left no tail.

**Test.** `young_blocks_stay_within_the_bytes_of_a_window_of_8_mib_blocks_and_its_slack` in `crates/rhizome-lab/tests/control_plane/young_blocks.rs`, and `young_blocks_get_their_bytes_after_a_reload_*` and `in_memory_they_stay_*` in `keeping.rs` beside it.

**Cost.** A fast chain under a small `max_block_size` takes more disk: up to 544 MiB at 64 KiB, where it took 10, and up to 1,264 MiB from 149 KiB on. `config check` states it, and young blocks leave a smaller disk its margin.
