# LD17. A node that has said `disputed` may have lost the evidence

**Status:** open. **Found by:** the outside tester of the others' leads.

**How it showed.** A node lost power just after it had said `disputed`, and came back with no evidence. A file of evidence that was cut short was left out of the list, and `file_errors` was empty. Real processes.

**Cause,** from reading. `record` in `runtime/notes.rs` writes the log before the evidence. `Store::evidence` passes over a file that does not hold two headers.

**Proposed fix.** Sync the evidence first, and report a damaged file. It has not been tried.

**Test.** `a_damaged_file_of_evidence_is_reported` in `crates/rhizome-store/src/tests/evidence.rs`, and `evidence_is_kept_before_the_log_tells_of_its_dispute` in `crates/rhizome-node/src/runtime/notes.rs` are expected to fail. The test of the power loss checks the order of the two writes, and cuts no power.
