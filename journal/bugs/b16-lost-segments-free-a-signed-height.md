# B16. A producer that has lost its file `segments` signs against its own stream

**Status:** fixed. **Found by:** the project, from reading.

**How it showed.** A producer was killed in mid-stream, and its `segments` was deleted. It got a 201 for other bytes at that height, and a reader got `withdrawn`. A test on real processes accepted that.

**Cause.** A missing file looked like that of a node that had never streamed, zeros looked like free slots, and two bad copies looked like one torn write.

**Fix.** The log records that the file exists, a free slot has a checksum, and the copies are synced in turn. So no kill or loss of power looks like a lost segment. A start that finds a loss marks the directory as [outdated](../numbered-starts.md), and the producer waits for its operator's word.

**Test.** `a_file_of_segments_that_is_missing_zeroed_or_empty_*` and `one_bad_copy_loses_no_segment_*` in `crates/rhizome-store/src/tests/segments.rs`. On real processes, `a_beginning_is_withdrawn_if_a_producer_that_has_lost_its_record_signs_another_block` now needs a false word.

**Cost.** A second sync for each segment. A file that is lost before its node has streamed in format 10 still goes unnoticed, and so does an older copy of it beside a newer log.
