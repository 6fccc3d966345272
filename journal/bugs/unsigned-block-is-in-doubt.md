# A block that never reached the log is answered with `in_doubt`

**Status:** fixed. **Found by:** `nodes_whose_logs_are_replaced_by_copies_confirm_nothing`, which failed once in seven runs.

**How it showed.** The record of an earlier confirmation failed. For as long as the log could not be rewritten, each `PUT` then got 503 in place of 507. Real processes.

**Cause.** After any failed record, the store took every height for one that it might have signed.

**Fix.** It remembers which heights the failed records were signatures for.

**Test.** `another_records_failure_puts_no_signature_in_doubt` in `crates/rhizome-store/src/tests/crashes.rs`.

**Cost.** None.
