# PB3. Evidence from a stream is saved and never listed

**Status:** fixed. **Found by:** the outside tester of other projects' bug reports.

**How it showed.** A producer streamed a beginning, lost its disk, and signed a short block there. A node wrote the file of evidence, and `GET /v1/evidence` gave `[]`. After eight such cases, a plain double signature was not even saved. Real processes.

**Cause.** `read_evidence` uses `SignedHeader::parse`, which refuses a segment. `keep_evidence` still counts those files.

**Fix.** The mesh, the log and the list share one type for [a conflict](../conflicts.md), which may hold a segment. A node also remembers a stream's longest segment after the stream has broken off, which it used to forget within 4 s.

**Test.** `evidence_with_a_segment_is_listed_and_is_no_dispute` in `crates/rhizome-store/src/tests/evidence.rs`, and `a_block_that_ends_too_soon_is_evidence_after_the_stream_has_broken_off` in `crates/rhizome-mesh/tests/mesh/streams/hostile.rs`.

**Cost.** See [the design](../conflicts.md#cost).
