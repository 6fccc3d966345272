# B59. Some requests get "ask again" where no try can succeed

**Status:** partly fixed. **Found by:** the project, as a cost of other fixes.

**How it shows.** A node with a long window starts empty, after all others have pruned a height. It is ready, and two minutes later still answers that height with 503 `not_ready`. Simulated.
By reading, the same goes for a disowned height, and for an absent hash at [a follower that pins no member](f01-second-tier-denies-a-block.md).

**Cause.** A 404 [could deny a confirmed block](t05-pruned-or-damaged-block-is-denied.md), and a 410 needs the node's own watermark to have passed. No answer says that the others have pruned the height.

**Fix.** A height that the witnesses have pruned, or that lies before a refounding, gets 424 `forgotten`. It is no 410, which promises that the node will never have the block.

**Test.** `nor_does_it_put_its_client_off_for_ever` in `crates/rhizome-lab/tests/control_plane/polls.rs`, and `a_dead_half_is_replaced_by_a_refounding` on real processes.

**Still open.** By reading, a disowned height, and an absent hash at such a follower, still get 503.
