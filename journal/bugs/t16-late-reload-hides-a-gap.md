# T16. A sole producer that reloads late reports no gap for a new producer's blocks

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** It missed the reload for a whole window. Two confirmed heights were never delivered there, and in no gap. Real processes, 3 runs of 3.

**Cause.** Its own headers excluded them, and only blocks that members could *not* supply overruled a header.

**Fix.** Blocks that they hold do too.

**Test.** `a_sole_producer_with_an_old_roster_reports_the_blocks_of_the_new_one` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** None measured.

**Since then.** A header excludes nothing until [the witnesses have proven it](../skips.md), and those with the new roster promise nothing for this one.
