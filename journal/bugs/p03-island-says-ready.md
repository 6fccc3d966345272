# P3. Nodes that are cut off together say ready, and deny confirmed blocks

**Status:** open. **Found by:** outside review.

**How it showed.** Two or four nodes that were cut off together gave 200 on `/readyz`, and 404 for blocks that had been confirmed elsewhere,
until the heal.

**Cause.** One neighbour keeps a node in touch, and only blocks that a present neighbour offers count as missing.

**Fix.** None yet. The cure is for keepers to sign, with the date, which blocks they hold, and for a node to be up to date only while over
half of them have a fresh list of which it lacks nothing. That has not been built.

**Test.** The programmes `islands` and `returns` in `audit/`.

**Cost.** None.

**Still open.** During a partition, a group of nodes that has no producer, or a wiped one, says ready and 404. So do stale nodes that restart together before the rest. It catches up after the heal. Do not take a
404 as proof that no block exists, and watch the number of neighbours. Nothing was tried beyond a model of that rule.
`nodes_that_are_cut_off_together_deny_no_confirmed_block` in `crates/rhizome-lab/tests/control_plane/readiness.rs` is expected to fail.
