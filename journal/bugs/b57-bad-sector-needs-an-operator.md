# B57. One bad sector keeps a node from starting until an operator helps

**Status:** fixed. **Found by:** the project.

**How it showed.** A node did not start with a damaged `roster` in its directory, or after a crash with a bad sector at the log's end. Nor did a signer after one torn sector.

**Cause.** Each had only one copy that was known to be whole.

**Fix.**

- A record counts only once it is synced in the log and in its mirror. The two syncs overlap. So the mirror has all that a client has seen, and the note of a clean stop and the search of the log's last slots are gone.
  The mirror used to show which batch had counted. The unsynced file `deliveries.counted` now does, so that damage to both copies is not taken for a torn batch.
  Syncing the two in turn would have needed no such file, and would have added a whole sync to each delivery.
- `roster.mirror` stands in for `roster`, and a start mends either. The mirror is removed before a new roster is saved, so it never holds another roster than the file.
- A signer's record has two copies, which it syncs in turn.

**Test.** `after_a_power_loss_a_bad_sector_in_either_copy_loses_nothing_that_a_client_has_seen` in `crates/rhizome-store/src/tests/damage.rs`, `either_copy_stands_in_for_the_other_and_a_deleted_roster_stays_gone` in `given_roster.rs` beside it,
and `either_copy_stands_in_for_the_other_and_a_record_with_only_the_first_opens` in `crates/rhizome-node/src/signer/record.rs`.

**Cost.** A record waits for the slower of two syncs, and fails if either does. A signer syncs twice for each block, and a `PUT /v1/roster` three times more.
On two real processes on ext4, in the development profile, the median time to a 201 for 1,000 bytes was 6.0, 6.3 and 6.4 ms before, and 6.0, 6.7 and 6.6 ms after, in alternating runs of 100 blocks.
A node still does not start if both copies are hit, or if an earlier release crashed and left the bad sector.
