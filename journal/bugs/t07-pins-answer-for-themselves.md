# T7. A hidden member or a follower denies blocks that its pin lacks

**Status:** fixed. **Found by:** a tester of readiness.

**How it showed.** The node behind a pin said ready and 404 for confirmed blocks if that pin's host hung, had cancelled the block, or was still fetching old ones. So did an island in a roster with no public member. Real processes, 3 runs of 3.

**Cause.** A pin answered with its own blocks, although it can be up to date without some. And where no member was public, each took its own pins for the jury.

**Fix.** A pin adds all that its quorum would not deny. Where no member is public, only producers in office poll at first hand.
A tester of the promises then showed that answers stopped at 280 heights, and that an older one counted as absent. An answer now lists all that fit, and gives no vote below those.

**Test.** `a_follower_does_not_deny_a_block_that_its_pin_has_cancelled` and `where_no_member_is_public_an_island_is_not_ready`, and for the second part `a_follower_denies_no_old_block_of_a_long_window_*` and `*_only_announced_*`, in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** Where no member is public, no node is ready while all producers are down. At sparse heights among several producers, one that was skipped over about 128 blocks ago gives 503.
