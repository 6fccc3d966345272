# T6. A sole producer that is cut off denies the blocks of its standby, and hides their gap

**Status:** fixed. **Found by:** a tester of readiness.

**How it showed.** The operator gave another key its place while it was cut off. It and its relay said ready and 404 for the standby's blocks, and reported no gap once it had its place back. Real processes, 3 runs of 3.

**Cause.** The first form of [P3](p03-island-says-ready.md)'s fix took a sole producer's word in place of a quorum. And [T2](t02-silent-gap-after-a-standby.md)'s went by the rosters that the process had seen.

**Fix.** A sole producer polls like any node, and its answer is one vote. Its next header excludes no height if it has not been up to date for 5 s.
A tester of the promises then showed a header that was signed within those 5 s. So a 404 for an excluded height takes a poll too, and no header excludes a height that a quorum have used.

**Test.** `a_sole_producer_that_is_cut_off_denies_nothing_*` in `crates/rhizome-lab/tests/control_plane/polls.rs`. `a_header_that_was_signed_as_a_standby_took_over_*` in `terms.rs` beside it.

**Cost.** No minority is ready, even on its operator's word. Heights that a sole producer skips while it is out of touch are a `gap`.
