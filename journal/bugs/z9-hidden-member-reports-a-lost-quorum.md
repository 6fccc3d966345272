# Z9. A witness that a reload hides reports a lost quorum

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** A witness was hidden behind two sentries by a reload. `rhizome_quorum_up` then stayed 0 for over a minute, while every block got its 201. Real processes.

**Cause.** It went on following the epoch after it had left office, and heard only its sentries.

**Fix.** It reports no epoch once it is no witness, like any other hidden member. It still answers, since its successors may have yet to copy from it.

**Test.** `a_witness_that_a_reload_hides_reports_no_lost_quorum` in `crates/rhizome-lab/tests/control_plane/epochs.rs`.

**Cost.** None.
