# CL2. One cancelled block keeps an open follower unready

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** The members' hosts cancelled a block that the follower had missed, or only the follower's own host did. It was unready for all 40 s, while a pinned follower was ready. Real processes, 3 runs of 3 and 2 of 2.

**Cause.** That of [OF1](of1-losers-header-costs-an-open-follower-a-block.md): only an inquiry fetches or waives such a height.

**Fix.** The witnesses' signed names say which block to seek by hash, or whose votes the cancel excuses. A judge's refusal goes the same way.

**Test.** `a_cancelled_block_keeps_no_open_follower_unready` in `crates/rhizome-lab/tests/control_plane/open_followers.rs`.

**Cost.** As for OF1. Behind nodes of 0.6.0, the follower's own cancel still keeps it unready.
