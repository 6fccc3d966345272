# LD17. A node that has said `disputed` may have lost the evidence

**Status:** fixed. **Found by:** the outside tester of the others' leads.

**How it showed.** A node lost power just after it had said `disputed`, and came back with no evidence. A file of evidence that was cut short was left out of the list, and `file_errors` was empty. Real processes.

**Cause.** `record` in `runtime/notes.rs` writes the log before the evidence. `Store::evidence` passes over a file that does not hold two headers.

**Fix.** Both headers are [records of the mirrored log](../conflicts.md), just before the one that says `disputed`. The files are copies, and a start writes a damaged or missing one again. A damaged file of an earlier format is among `file_errors` until a neighbour sends its case.

**Test.** `no_power_loss_leaves_a_dispute_without_its_evidence_or_tells_of_it_twice` and `a_file_of_evidence_that_is_damaged_or_lost_is_written_again` in `crates/rhizome-store/src/tests/evidence.rs`.

**Cost.** Two more records for each dispute, which share its sync.
