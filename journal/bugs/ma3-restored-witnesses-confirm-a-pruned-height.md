# MA3. Witnesses that are restored in turn deny pruned blocks, and confirm their heights again

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** Two or three of four witnesses got backups that were over a window old, each once the last was healthy. Their hosts gave an old position, or a leap was on probation. Confirmed heights were then 404, and a second producer got a 201 for other bytes at one.

**Cause.** A returning witness stored its window and closed nothing. It counted on its own watermark to pass what the others had pruned, but a position can hold that back.

**Fix.** Before it serves, it closes the heights at which its disk had no block and too many of its sources have pruned or closed. It closes none above its newest block, so a liar cannot use up coming heights.

**Test.** `witnesses_that_are_restored_with_their_hosts_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** One more sync at such a start, and up to 1 s of waiting if a witness is down.
