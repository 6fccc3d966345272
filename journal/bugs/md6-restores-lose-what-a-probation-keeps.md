# MD6 = MF3. Restores in turn lose the blocks that a probation keeps

**Status:** fixed. **Found by:** two testers of [MA3](ma3-restored-witnesses-confirm-a-pruned-height.md)'s fix, on real processes.

**How it showed.** Windows were 32 blocks, and 230 had followed a [leap](../leaps.md). Four witnesses were restored in turn, each once the last was healthy. 128 confirmed blocks that all had kept for the probation ended at no witness.

**Cause.** The table and the estate each had their own idea of the window. In the table, blocks after a leap on probation push nothing out. The estate counted them, so it ended after the newest 32.

**Fix.** The estate finds the leap among the heights that its sources name, by the table's own rule.
Our first fix took the leap from the table. That lists no header while a judge is silent, so a tester lost the same 128 blocks with judges that came up 2 s late (ND2).

**Test.** `short_windows_that_are_replaced_in_turn_keep_all_that_a_probation_keeps` in `crates/rhizome-lab/tests/control_plane/returns.rs`. Without the fix the first witness lacks 128 blocks. Its case with silent judges was added with the second fix, and only the tester's script was seen to fail before that.

**Cost.** During a probation a returning witness copies up to 1,040 more blocks before it votes.
