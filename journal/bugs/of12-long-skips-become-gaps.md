# OF12. Long skips that an open follower catches up on become gaps

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** With heights 256 apart, 32 of 120 skips became gaps, although the guarantees spare the newest 128. Real processes, 3 runs of 3.

**Cause.** An attestation's room for proofs assumes 2 bytes for each skip, and 0.6.0 takes no longer one.

**Cure to try.** Let followers ask for older proofs page by page, as they do for names. It has not been tried in the product.

**Test.** `an_open_follower_takes_none_of_the_newest_long_skips_for_a_gap` in `crates/rhizome-lab/tests/control_plane/open_followers.rs` is expected to fail.
