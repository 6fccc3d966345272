# G10. A follower that was away serves the loser, and never says `disputed`

**Status:** fixed. **Found by:** the outside tester of quorums.

**How it showed.** Both pins of a follower had delivered the loser in a partition, and had said `disputed`. The follower returned, delivered the loser, was ready, and reported no dispute in 60 s. Real processes.

**Cause.** A conflict is flooded once, and later comparisons cover only each neighbour's first header.

**Fix.** A node logs both headers, and [sends them on every link](../conflicts.md) until the neighbour acknowledges them.

**Test.** `a_follower_that_was_away_learns_of_a_dispute_that_its_pins_know` and `a_node_that_was_away_for_longer_than_the_window_gets_the_evidence_from_restarted_nodes` in `crates/rhizome-lab/tests/control_plane/headers.rs`.

**Cost.** Two new frames. The follower [still delivers the loser](b76-plain-get-gives-the-loser.md), as its pins did.
