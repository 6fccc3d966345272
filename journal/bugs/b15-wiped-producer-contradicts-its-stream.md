# B15. A producer that has lost its disk signs against its own broken stream

**Status:** open. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** The producer was killed in mid-stream, and came back with an empty disk. It got a 201 for other bytes at that height, and a reader of the beginning got `withdrawn`. Real processes.

**Cause,** from reading. Witnesses hear only of whole blocks. So only the producer's `segments` file knows of a beginning once the relays have dropped it.

**Proposed fix.** Have a quorum of witnesses record the height before its first segment is signed, and close such heights after a lost disk. It has not been tried.

**Test.** `a_producer_that_has_lost_its_disk_signs_nothing_against_a_broken_stream` in `crates/rhizome/tests/processes/streaming.rs` is expected to fail.
