# OF11. Followers with an old roster starve one that has the new

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** One stake changed, and one of twelve followers got the roster. It was unready for all 90 s. Real processes, 4 runs of 4.

**Cause.** A follower passes on only its own office's attestations, and a member keeps a guest that takes none.

**Cure to try.** A member evicts a guest that takes no attestations when another applies. It has not been tried in the product.

**Test.** `followers_with_an_old_roster_starve_none_that_has_the_new` in `crates/rhizome-lab/tests/control_plane/open_followers.rs` is expected to fail.
