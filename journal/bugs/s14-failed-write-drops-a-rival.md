# S14. One failed write drops a delivery by hash

**Status:** fixed. **Found by:** outside review.

**How it showed.** A `GET` by hash gave 200, the write failed, and the block was never delivered. A full queue did the same, and evidence was dropped after one error.

**Cause.** The mesh reports a rival once and expects no answer, and the caller was answered before the write.

**Fix.** The call waits for the write, tries three times, and then answers 503 `disk`. A disk that hangs gives an error within 6 s. Evidence that cannot be kept is tried again every second.

**Test.** `a_block_that_was_asked_for_by_hash_is_delivered_although_one_write_failed` and `a_block_that_is_asked_for_by_hash_is_not_handed_over_while_it_cannot_be_stored` in `crates/rhizome-node/tests/disk_faults.rs`, and `evidence_that_could_not_be_kept_is_tried_again_and_holds_up_no_record` in `crates/rhizome-node/src/runtime/notes.rs`. The story `asked_block_is_not_delivered` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** A fetch of a rival takes two syncs longer, and fails while the disk does. API: `FetchError::Disk`. Not measured.
