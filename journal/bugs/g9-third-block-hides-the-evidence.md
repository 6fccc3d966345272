# G9. A third block at a height hides a double signature

**Status:** fixed. **Found by:** the outside tester of quorums.

**How it showed.** Under `schedule = "any"`, one producer signed A and B, and another C. All eight nodes heard of C before they had both A and B, and none kept evidence. Without C all did. Real processes.

**Cause.** The gate and the table report only a height's first rival, whoever signed it.

**Fix.** A node compares [every signed header](../conflicts.md) with the others of its producer and height, whether it is listed, comes third, waits or is refused.

**Test.** `a_double_signature_is_evidence_although_another_producer_has_a_block_there` and the test after it in `crates/rhizome-lab/tests/control_plane/headers.rs`.

**Cost.** One more signature check for each further producer at a disputed height. A height with three blocks may get several `disputed` events.
