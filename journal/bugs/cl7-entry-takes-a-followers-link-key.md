# CL7. An entry with an open follower's link key locks that follower out

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** A newcomer's entry named a follower's link key, with no `link_proof`, and was not sifted out. After its restart the follower had no neighbour. Real processes, 3 runs of 3.

**Cause.** A proof is asked for only where entries clash, and no node grants a slot to a link key that its roster lists.

**Cure to try.** Grant a slot to a listed link key that has no proof. Sifting such entries out would derive other rosters than 0.6.0 does. It has not been tried in the product.

**Test.** `an_entry_with_a_followers_link_key_does_not_lock_that_follower_out` in `crates/rhizome-lab/tests/control_plane/open_followers.rs` is expected to fail.
