# LE6. Two nodes that are cut off together take their absence for a leap

**Status:** open. **Found by:** an outside tester of 0.6.0, on real processes. It is MA5 again.

**How it showed.** After a cut of 7 s on a fast chain with a window of 32, the two reported no gap for over a hundred lost blocks, and pruned nothing. They said ready and healthy. That lasted for 1,000 further blocks. A window of 128 did not show it.

**Cause.** Any neighbour's inventory keeps a node in touch, even that of its fellow in the cut. So the block above the hole counts as seen at its birth, and the hole is put on probation like a leap.

**Fix.** None was tried. A node could count as in touch only while its polls succeed, or ask the witnesses about every hole that a header's `previous` lies in.

**Test.** `two_nodes_that_are_cut_off_together_report_what_they_have_lost` in `crates/rhizome-lab/tests/control_plane/keeping.rs` is expected to fail.

**Cost.** None.
