# On a fast chain that skips heights, a returning node reports skipped heights as gaps

**Status:** partly fixed. **Found by:** the audit.

It is open where half of the witnesses have lost their disks or were away.

**How it showed.** Real processes: a sole producer signed every third height at 18 blocks a second, with up to four of ten nodes away. They reported 826 gaps for heights that had no block, where 0.3.0 reported one.
A node that was paused for 6 s, or about 110 blocks, reported 83. One with an old or empty disk reported 30 to 90 at each return. No confirmed block was hidden.

**Cause.** It is the cost of [proving skips](../skips.md), which cured [a silent gap](t18-forgotten-header-hides-blocks.md). A node asks about a skip only once it has the header above it, and a witness
that has pruned the height cannot vouch for it. The witnesses go on pruning while the node catches up.

**Fix.**

- A witness keeps the heights of the last 1,024 skips that it pruned with a proof, in `skips`, and lists them on request. That is its vote. A proof holds for good, and a forgotten one costs only a `gap`.
- A skip is judged by the floor of its own pages. The floor of a later page would void names that were given before the pruning.
- A survey covers 256 blocks at most. One of 4,000 was begun anew every 2 s, and never ended.

**What was tried.** Real processes: one `storm` each with `SEED=628064978`, on an overloaded machine. None hid a confirmed block.

| Design | Confirmed blocks | Gaps at skipped heights |
|---|---|---|
| Proofs in memory, from over half | 575 | 242 |
| Proofs on disk, from over half (chosen) | 1,108 | 54 |
| Proofs on disk, from a third | 1,466 | 0 |

A third always has an honest witness, and only liars under a sixth are promised to hide nothing. But three liars of eight then hide a confirmed block, and fail `a_lying_minority_hides_no_confirmed_block_under_a_rivals_skip`.
Nor is it a whole cure: with `SEED=299663538` it gave 72 such gaps for 497 blocks.

**Not tried.** A witness could copy the pruned proofs that it lacks from a majority, after an empty disk or an absence.

**Cost.** The file `skips` of a sparse chain grows by up to 17 KiB. Requests for names and their answers are a byte longer.

**Test.** In `crates/rhizome-lab/tests/control_plane/skip_proofs.rs`: `a_node_that_returns_to_a_fast_sparse_chain_*`, `a_node_that_has_lost_its_proofs_*` and `a_node_proves_a_long_window_of_skips_again`.
`witnesses_that_lose_their_disks_in_turn_*` is expected to fail. So is the audit's `storm`.
