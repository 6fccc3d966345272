# MA3. Witnesses that are restored in turn deny pruned blocks, and confirm their heights again

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** Two or three of four witnesses got backups that were over a window old, each once the last was healthy. Their hosts gave an old position, or a leap was on probation. Confirmed heights were then 404, and a second producer got a 201 for other bytes at one. So it was with default settings, at heights whose blocks were disowned.

**Cause.** A returning witness stored its window and closed nothing. It counted on its own watermark to pass what the others had pruned, but a position can hold that back.

**Fix.** Before it serves, it closes the heights at which its disk had no block and too many of its sources have pruned, closed or used them without a block to copy. Above its newest block that takes a third of the stake, so a liar cannot use up coming heights.
The first version also closed a sole producer's accepted blocks, if one witness had a short window and another was down (MD2). A pruned height now stays open where the witness lists its sole producer's header, or has inherited the block, as it does while its judge is away (MF1).

**Test.** `witnesses_that_are_restored_with_their_hosts_*` and `witnesses_that_are_restored_in_turn_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** One more sync at such a start, and up to 1 s of waiting if a witness is down. Where producers share heights, a block that is still unconfirmed when a witness has pruned it can be closed, and is then abandoned.

**Not covered,** by reading: a restored witness that only inherits a block does not renew its promise about the heights that this block skips.
