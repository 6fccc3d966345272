# B17. Heights that a producer skips across its restart are a gap

**Status:** fixed. **Found by:** [an audit](storm-gives-needless-gaps.md). The outside tester of the leads showed it on real processes.

**How it showed.** A sole producer confirmed 1 to 10, restarted or was cut off for 8 s, and went on at 20. Every node reported 11 to 19 as a gap.

**Cause.** Since [T2](t02-silent-gap-after-a-standby.md), a header skipped nothing across a restart or a lapse of the polls, because a standby might have signed there. Nodes then believed headers. Now [the witnesses prove each skip](../skips.md), and prove none over a confirmed block.

**Fix.** Lapses are ignored, and their code is gone. After a start, the first header skips from the producer's last block, if its own disk had that block and no witness knows of a later one.

**Test.** `a_skip_across_a_restart_or_a_cut_*` in `crates/rhizome-lab/tests/control_plane/skip_proofs.rs`. The tests of standbys in `terms.rs` pass unchanged.
`a_producer_that_signs_before_it_is_ready_*` asserted the gap, and `a_sole_producer_that_is_cut_off_denies_nothing_*` a header without a skip. Both now assert the opposite.

**Cost.** A standby that takes over after such a header must go on above it, as after any other.

**What is left.** The first skip after an old or empty disk is still a gap, since the producer may have signed there.
