# RS3. After a cured leap the witnesses show none of the producer's blocks

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A new signer's key had cured a leap. The producer later lost its disk, and its signer's record came from a backup that lacked nine confirmed blocks. The node did not say `outdated`, and signed an unconfirmed height again.

**Cause.** Three places took "the highest height" for "the newest block", and the far block stays the highest for good.

| Place | With the far height it |
|---|---|
| A witness's highest header of the producer | showed the disowned header, which the producer drops |
| The highest height that the producer's disk has signed | accounted for every header, so none could make the disk outdated |
| The signer's record | passed for up to date, since it had a height at or above the one that was shown |

**Fix.** A witness keeps the highest delivery under each signer's key that no higher one has followed, and shows the highest whose key the roster lists. The producer's disk accounts for each key apart.
A signer's record must have the very height that is shown, or begin above it. The disk's format is the same: 0.6.0 merely forgets the further records.

**What is left.** The far heights keep their places among the record's 64, and after 64 far blocks it refuses every true height. The record does not say which key signed what, so it cannot tell which to drop. The manual's cure now includes a new record.
A witness of 0.6.0 still shows the far header.

**Tests.** `crates/rhizome-store/src/tests/leaps.rs`, `a_leap_in_the_record_hides_no_block_that_the_record_lacks` in `crates/rhizome-node/src/signer/record.rs`, and `nor_does_it_after_a_cured_leap` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** The log parses each delivered header once more. It keeps one more record for each cured leap.
