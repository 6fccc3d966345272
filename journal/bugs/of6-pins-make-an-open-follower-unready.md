# OF6. Pins make an open follower unready

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A follower had `bootstrap` and pinned two of four validators. It was ready at 0 of 100 checks, and its pins did not help once the open slots were taken. Real processes, 6 runs of 6 and 3 of 3.

**Cause.** A pinned witness's answer to a poll was no vote, and displaced its attestation. Pinned links carried no attestations.

**Fix.** Under witnesses an open follower sends no polls. Every public member serves attestations to an open follower that it pins.

**Test.** `pins_keep_an_open_follower_ready_with_open_slots_or_without` in `crates/rhizome-lab/tests/control_plane/open_followers.rs`.

**Cost.** A member of 0.6.0 serves none on a pinned link, so the follower still needs an open parent there.
