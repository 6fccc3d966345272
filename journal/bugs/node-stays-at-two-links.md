# A restarted node stays at two links among eight sound members

**Status:** the stall is fixed, and the missing links are open. **Found by:** [the mixes of rosters](../roster-mixes.md), in three of 5,000 seeds.

**How it showed.** A restarted node said `syncing` for a minute, while all others were ready and nothing was cut off.

**Cause.** In each of the three histories the node's mesh had just two neighbours all that time, and `publish_quorum` asked for three. Why it got no more is unknown.

**Fix.** With the default `publish_quorum`, a node that the witnesses show to be up to date makes do with the neighbours that it has. No such stall came in the next 5,000 seeds.

**Test.** `a_start_waits_for_no_member_that_has_no_stake` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs` has a start with two neighbours. No test shows the missing links, since the seeds play other histories now.

**Cost.** Such a node has fewer sources, and still stalls if its operator has set `publish_quorum` to 3 or more.
