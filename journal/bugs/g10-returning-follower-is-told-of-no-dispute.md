# G10. A follower that was away serves the loser, and never says `disputed`

**Status:** open. **Found by:** the outside tester of quorums.

**How it showed.** Both pins of a follower had delivered the loser in a partition, and had said `disputed`. The follower returned, delivered the loser, was ready, and reported no dispute in 60 s. Real processes.

**Cause,** from reading. A conflict is flooded once, and later comparisons cover only each neighbour's first header.

**Proposed fix.** Send the other header too when a neighbour asks for a disputed height's. It has not been tried.

**Test.** `a_follower_that_was_away_learns_of_a_dispute_that_its_pins_know` in `crates/rhizome-lab/tests/control_plane/headers.rs` is expected to fail.
