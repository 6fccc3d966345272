# On a fast chain that skips heights, a returning node reports skipped heights as gaps

**Status:** open. **Found by:** the audit.

**How it showed.** Real processes: a sole producer signed every third height at 18 blocks a second, with up to four of ten nodes away. They reported 826 gaps for heights that had no block, where 0.3.0 reported one.
A node that was paused for 6 s, or about 110 blocks, reported 83. One with an old or empty disk reported 30 to 90 at each return. No confirmed block was hidden.

**Cause.** It is the cost of [proving skips](../skips.md), which cured [a silent gap](t18-forgotten-header-hides-blocks.md). A node asks about a skip only once it has the header above it, and a witness
that has pruned the height cannot vouch for it. The witnesses go on pruning while the node catches up.

**Not tried.** Witnesses could keep their own proofs for a second window, and a node could take those from a majority, as a follower does from its pins.

**Test.** `a_node_that_returns_to_a_fast_sparse_chain_*` in `crates/rhizome-lab/tests/control_plane/skip_proofs.rs` is expected to fail. So is the audit's `storm`.
