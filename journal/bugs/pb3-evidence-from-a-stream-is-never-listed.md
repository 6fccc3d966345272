# PB3. Evidence from a stream is saved and never listed

**Status:** open. **Found by:** the outside tester of other projects' bug reports.

**How it showed.** A producer streamed a beginning, lost its disk, and signed a short block there. A node wrote the file of evidence, and `GET /v1/evidence` gave `[]`. After eight such cases, a plain double signature was not even saved. Real processes.

**Cause,** from reading. `read_evidence` uses `SignedHeader::parse`, which refuses a segment. `keep_evidence` still counts those files.

**Proposed fix.** Read with `parse_any`, and count only files that can be listed. It has not been tried.

**Test.** `evidence_with_a_segment_is_listed` in `crates/rhizome-store/src/tests/evidence.rs` is expected to fail.
