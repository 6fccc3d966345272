# MD5. With unequal windows, restores in turn deny blocks, confirm a height again and lose blocks

**Status:** fixed. **Found by:** a tester of [MA3](ma3-restored-witnesses-confirm-a-pruned-height.md)'s fix, on real processes.

**How it showed.** A leap was on probation, so no restored witness's watermark rose. With windows of 32 and 128, a confirmed height was 404 and got a second 201. With 32 and 600, about 90 confirmed blocks ended on no disk. With equal windows of 32, blocks after the leap were 404 ([MD6](md6-restores-lose-what-a-probation-keeps.md)).

**Cause.** A returning witness closed only what its sources had pruned. Blocks that they still held below its own window were neither stored nor closed. And the next witness took a source that had closed a height for one that had never had a block there.

**Fix.** It also closes the heights whose blocks have no place in its window, and those that some sources hold and others have dropped. A source that has closed a height counts as one that has pruned it: it refutes nothing, and the witness waits for those with longer windows.

**Test.** `long_windows_that_are_restored_after_short_ones_*` and `a_restored_witness_denies_no_block_that_only_*` in `crates/rhizome-lab/tests/control_plane/returns.rs`. We saw only the first fail with a part of the fix undone.

**Cost.** A block that one source holds and another has dropped is copied, although it may be a stray. With unequal windows and another witness down, one that had missed 500 blocks held up the next confirmation for 13 s, where it took 2 s (real, one run).
