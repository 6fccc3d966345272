# MC1. A mistyped word that is corrected leaves gaps, and lets a leap pass

**Status:** fixed. **Found by:** the testers of the core (MA2) and of the operator's tools, on real processes.

**How it showed.** A wiped sole producer got the word 10101010101, and then 10. Until its restart every height that it skipped was a `gap` at the other nodes, and a far height got 201 with no `leap=true`.

**Cause.** The mesh kept the highest of all words and recalled headers in one number, which never fell.

**Fix.** The mesh keeps the word apart, and a later one replaces it.

**Test.** `a_slip_that_is_undone_*` in `crates/rhizome-lab/tests/control_plane/starts.rs`.

**Cost.** None.
