# CR9. Bytes that had their 201 get 503 `unconfirmed` while the quorum is away

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A block was confirmed, two witnesses of four were stopped, and the same bytes were put again. The guarantees promise 200.

**Cause.** `Confirmation::result` went by the log's record of a confirmation only in place of a final refusal.

**Fix.** A process remembers the blocks for which it has had a quorum's receipts, and those get 200 whatever the witnesses say now. The producer still asks them first, so without a quorum the 200 comes after 10 s.

**What failed.** The first fix went by the log's record alone, and a second tester got a false 200 from it. The log also has that record for a block that was put under `publish_copies = 0`, which no witness need have. 0.6.0 writes such records too, so no change of the writer makes them safe.

**Still open.** After a restart of the producer the answer is 503 until the quorum is back. The cure to try is a record that only a quorum's receipts earn, and that 0.6.0 ignores. By reading, it should also replace the old record where that stands in for a final refusal, as it has since before 0.6.0.

**Test.** `a_disk_that_has_the_record_answers_200_while_the_quorum_is_away` in `crates/rhizome-lab/tests/control_plane/repeated_puts.rs`, and the two after it, of which the second is the expected failure. `an_old_block_that_is_put_again_while_the_quorum_is_away_is_not_refused` demanded the 503, and now demands it where the record is lacking.

**Cost.** A producer keeps up to 12,288 names of 40 bytes. A repeated `PUT` no longer shows that a quorum is up. The status does.
