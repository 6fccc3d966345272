# O8. A follower gets 404 by hash for blocks that a reachable member holds

**Status:** partly fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Of 12 requests at once for blocks that only a member beyond its pins held, four got 404, and two more took over 3 s.

**Cause.** All followers of a member share one flooded query a second, or four at once. A query beyond that was dropped in silence, and the silence was taken for an answer.

**Fix.** A node denies a block only after half of its neighbours have passed the query on ([P8](p08-by-hash-denies-a-block.md)). Otherwise it says 503. Followers may now flood twelve queries at once, of their pin's sixteen.

**Test.** `followers_do_not_deny_blocks_for_which_their_pin_could_not_ask` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes the tester's case gave no 404 in 3 of 3 runs. `a_follower_gets_twelve_far_blocks_within_3_s` is beside it.

**Cost.** Followers can leave their pin only four floods at once for its own host. Its budget refills by three a second even then.

**Still open.** Beyond twelve at once, followers get one far block a second, and 503 for the rest after 5 s. A member gets 16 at once and then four a second.
That is over the 3 s of `by-hash`. Ask again, or pin a node that keeps the blocks. Each such query costs every node of the mesh a look-up, so some ration must stay.
`a_follower_gets_twenty_far_blocks_within_3_s` in the same file is expected to fail.
