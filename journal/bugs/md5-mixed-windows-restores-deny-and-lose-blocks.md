# MD5. With unequal windows, restores in turn deny blocks, confirm a height again and lose blocks

**Status:** partly fixed. **Found by:** a tester of [MA3](ma3-restored-witnesses-confirm-a-pruned-height.md)'s fix, on real processes.

**How it showed.** A leap was on probation, so no restored witness's watermark rose. With windows of 32 and 128, a confirmed height was 404 and got a second 201. With 32 and 600, about 90 confirmed blocks ended on no disk. With equal windows of 32, blocks after the leap were 404 (MD6).

**Cause.** A returning witness closed only what its sources had pruned. Blocks that they still held below its own window were neither stored nor closed. And the next witness took a source that had closed a height for one that had never had a block there.

**Fix.** It also closes the heights whose blocks have no place in its window, and those that some sources hold and others have dropped. A source that has closed a height counts as one that has pruned it: it refutes nothing, and the witness waits for those with longer windows.

**Test.** `long_windows_that_are_restored_after_short_ones_*` and `a_restored_witness_denies_no_block_that_only_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`. We saw only the first fail with a part of the fix undone.

**Cost.** A block that one source holds and another has dropped is copied, although it may be a stray. With unequal windows and another witness down, one that had missed 500 blocks held up the next confirmation for 13 s, where it took 2 s (real, one run).

**Still open (MD6).** During a probation a restored witness copies only its window and 64 more of the blocks after the leap. With windows of 32 and four restores in turn, 128 confirmed blocks that all had kept for the probation ended at no witness. They are 503.
With windows of 128 catch-up brought the rest, and none was lost in four runs, but one witness in 16 was healthy before that. No fix was tried, and this has no expected failure. Left to try: the estate keeps what a probation keeps.
