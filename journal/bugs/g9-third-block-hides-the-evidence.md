# G9. A third block at a height hides a double signature

**Status:** open. **Found by:** the outside tester of quorums.

**How it showed.** Under `schedule = "any"`, one producer signed A and B, and another C. All eight nodes heard of C before they had both A and B, and none kept evidence. Without C all did. Real processes.

**Cause,** from reading. The gate and the table report only a height's first rival, whoever signed it.

**Proposed fix.** Remember one header for each producer at a disputed height. It has not been tried.

**Test.** `a_double_signature_is_evidence_although_another_producer_has_a_block_there` in `crates/rhizome-lab/tests/control_plane/headers.rs` is expected to fail.
