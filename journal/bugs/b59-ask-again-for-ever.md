# B59. Some requests get "ask again" where no try can succeed

**Status:** open. **Found by:** the project, as a cost of other fixes.

**How it shows.** A node with a long window starts empty, after all others have pruned a height. It is ready, and two minutes later still answers that height with 503 `not_ready`. Simulated.
By reading, the same goes for a disowned height, and for an absent hash at [a follower that pins no member](f01-second-tier-denies-a-block.md).

**Cause.** A 404 [could deny a confirmed block](t05-pruned-or-damaged-block-is-denied.md), and a 410 needs the node's own watermark to have passed. No answer says that the others have pruned the height.

**Fix.** None was tried. It ends once this node prunes the height too, so give all nodes the same `retain_blocks`.

**Test.** `nor_does_it_put_its_client_off_for_ever` in `crates/rhizome-lab/tests/control_plane/polls.rs` is expected to fail.
