# PU5. An open follower never finds its seed again after a move

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** The serving member moved with `advertise`, and its name was updated. The follower had no neighbour until its restart. Real processes, 3 runs of 3.

**Cause.** The names in `bootstrap` are looked up once, and followers use no advertised address.

**Cure to try.** Give those names to the resolver, and have members refer followers to advertised addresses. The test covers only the second. It has not been tried in the product.

**Test.** `a_follower_finds_its_seed_at_the_address_that_the_seed_advertises` in `crates/rhizome-lab/tests/control_plane/open_followers.rs` is expected to fail.
