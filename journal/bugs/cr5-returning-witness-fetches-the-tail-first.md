# CR5. A returning witness fetches its whole tail before its window

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** One of four witnesses missed 4,000 blocks, and returned while another was down. Nothing was confirmed for 105 s.

**Cause.** Its office needs all 128 blocks of the window. Only the newest 64 went first. All others went from the oldest up, and so behind the tail.

**Fix.** The window goes before the tail, for headers and for blocks. See [the list of owed blocks](../owed-blocks.md).

**Test.** `an_emptied_witness_is_healthy_only_with_its_whole_tail_and_is_in_office_long_before` in `crates/rhizome-lab/tests/control_plane/owed_blocks.rs`.

**Cost.** The tail waits for the window, but for the blocks that are about to be pruned.
