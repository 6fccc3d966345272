# T12. A node that returns after a standby's blocks were pruned reports no gap for them

**Status:** open. **Found by:** a tester of the last fixes.

**How it showed.** On real processes, a sole producer skipped heights just as it was cut off, a standby confirmed blocks there, and the producer got its place back. A relay that had the producer's header, and was away until those blocks were pruned, reported no gap for them. With a longer window it said 404.

**Cause.** Since [T6](t06-cut-off-producer-vouches-for-itself.md) a quorum's answers overrule such a header, but they reach back only to their watermarks.

**Fix.** None was tried. The next to try is to believe an exclusion only once a quorum that still keeps those heights has answered.

**Test.** `a_node_that_returns_after_a_standbys_blocks_were_pruned_reports_them` in `crates/rhizome-lab/tests/control_plane/terms.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it. Have a standby begin above every height that the old key may have signed.
