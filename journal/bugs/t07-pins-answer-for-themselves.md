# T7. A hidden member or a follower denies blocks that its pin lacks

**Status:** fixed. **Found by:** a tester of readiness.

**How it showed.** The node behind a pin said ready and 404 for confirmed blocks if that pin's host hung, had cancelled the block, or was still fetching old ones. So did an island in a roster with no public member. Real processes, 3 runs of 3.

**Cause.** A pin answered with its own blocks, although it can be up to date without some. And where no member was public, each took its own pins for the jury.

**Fix.** A pin adds all that its quorum would not deny. Where no member is public, only producers poll at first hand.

**Test.** `a_follower_does_not_deny_a_block_that_its_pin_has_cancelled` and `where_no_member_is_public_an_island_is_not_ready` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** Where no member is public, no node is ready while all producers are down.
