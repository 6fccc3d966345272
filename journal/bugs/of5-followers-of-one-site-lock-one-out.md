# OF5. Followers in one /24 lock out the one that restarts

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** One of four followers in a /24 was down for 10 s, and then had no neighbour for 90 s, while every validator had a free slot. Real processes, 3 runs of 3.

**Cause.** A node takes one guest and one parent of a site, and the others had taken that site's place everywhere (`overlay/open/mod.rs`).

**Cure to try.** A vacant slot goes to anybody, and a site's second guest gives way when the slots are full. It has not been tried in the product.

**Test.** `each_follower_of_one_site_finds_a_parent` in `crates/rhizome-lab/tests/control_plane/open_followers.rs` is expected to fail.
