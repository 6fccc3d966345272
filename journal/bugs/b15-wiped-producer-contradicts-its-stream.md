# B15. A producer that has lost its disk signs against its own broken stream

**Status:** fixed. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** The producer was killed in mid-stream, and came back with an empty disk. It got a 201 for other bytes at that height, and a reader of the beginning got `withdrawn`. Real processes.

**Cause,** from reading. Witnesses hear only of whole blocks. So only the producer's `segments` file knows of a beginning once the relays have dropped it.

**Fix.** [Numbered starts](../numbered-starts.md): the producer finds out that its disk is outdated, and signs only above the height that its operator then names. Having a quorum record each stream would have put a round trip before its first byte.

**Test.** `a_producer_that_has_lost_its_disk_signs_nothing_against_a_broken_stream` in `crates/rhizome/tests/processes/streaming.rs`.

**Cost.** [That of numbered starts](../numbered-starts.md#costs).
