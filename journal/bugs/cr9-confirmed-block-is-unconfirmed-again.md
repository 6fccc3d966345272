# CR9. Bytes that had their 201 get 503 `unconfirmed` while the quorum is away

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A block was confirmed, two witnesses of four were stopped, and the same bytes were put again. The guarantees promise 200.

**Cause.** `Confirmation::result` went by the log's record of a confirmation only in place of a final refusal.

**Fix.** The record counts whatever the witnesses say now. The producer still asks them first, so without a quorum the 200 comes after 10 s. The special case for witnesses that decline a confirmed block is gone.

**Test.** `a_disk_that_has_the_record_answers_200_while_the_quorum_is_away` in `crates/rhizome-lab/tests/control_plane/repeated_puts.rs`. `an_old_block_that_is_put_again_while_the_quorum_is_away_is_not_refused` and `of_two_witnesses_one_confirms_only_a_height_that_neither_had_used_at_the_start` demanded the 503. They now demand it where the record is lacking.

**Cost.** A repeated `PUT` no longer shows that a quorum is up. The status does.
