# An entry need not own its link key

**Status:** fixed. **Found by:** outside review.

**How it showed.** Whoever copied the `link_key` of a pending entry, and was listed first, kept its owner out. The owner needed a new identity.

**Cause.** Nothing in an entry proved that its writer holds the link key's secret.

**Fix.** New entries have a `link_proof`, a Schnorr signature of their `key` by their link key. `Roster::sift` gives a link key to the entry that proves it, even against a member. A roster neither needs nor keeps the proof, so existing files and digests are as they were.

**Test.** `a_copy_of_a_pending_entrys_link_key_does_not_keep_its_owner_out` and the test after it in `crates/rhizome-overlay/tests/roster.rs`, and the test in `crates/rhizome-overlay/src/link_proof.rs`.

**Cost.** 64 bytes in each entry that a chain keeps, and one signature check for each in `sift`. API: `Member` has a new field. An address cannot be proven, so a newcomer whose address is copied must still choose another port.
