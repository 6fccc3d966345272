# RC3. A restored witness votes before it has caught up

**Status:** fixed. **Found by:** the outside tester who recorded requests under faults, on real processes.

**How it showed.** A block got its 201 by the vote of a witness that had just been restored from a backup, and lacked all 50 confirmed blocks.

**Cause.** The record on its disk said that it was in office, and nothing else was asked.

**Fix.** A node cannot tell an old disk from a sound one, so [every start takes a witness out of office](../custody.md#every-start) until it has stored what the others may have confirmed.

**Test.** `a_witness_with_an_empty_or_old_disk_votes_only_with_its_whole_window` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** See [the design](../custody.md#cost).
