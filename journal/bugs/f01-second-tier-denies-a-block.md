# F1. A follower of a follower gets a false 404 by hash

**Status:** fixed. **Found by:** a tester of fetching.

**How it showed.** Two such followers each asked for four blocks that one member held. Two of the eight got 404, in 3 of 3 runs on real processes.

**Cause.** The first tier passed the query on, which the asker took for proof that the mesh had it. The member then dropped it, since its followers share one budget.

**Fix.** Only members count as having passed a query on.

**Test.** `followers_of_followers_do_not_deny_blocks_for_which_the_member_could_not_ask` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes none of 24 requests in three runs got 404. Three got 503, by [the followers' ration](o08-follower-denies-a-block.md).

**Cost.** A follower that pins no member answers 503, and never 404, for a hash that nobody has.
