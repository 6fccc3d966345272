# CR5. A returning witness fetches its whole tail before its window

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** One of four witnesses missed 4,000 blocks, and returned while another was down. Nothing was confirmed for 105 s.

**Cause.** Its office needs all 128 blocks of the window. Only the newest 64 went first. All others went from the oldest up, and so behind the tail.

**Fix.** The window goes before the tail, for headers and for blocks. See [the list of owed blocks](../owed-blocks.md).

**Test.** `the_window_goes_after_the_newest_and_before_the_tail_*` in `crates/rhizome-mesh/src/catch_up/owed.rs`.

**Cost.** The tail waits for the window, but for the blocks that are about to be pruned.
