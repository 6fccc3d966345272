# A restarted node stays at two links among eight sound members

**Status:** fixed. **Found by:** [the mixes of rosters](../roster-mixes.md), in three of 5,000 seeds.

**How it showed.** A restarted node said `syncing` for a minute, while all others were ready and nothing was cut off.

**Cause.** `publish_quorum` asked for three neighbours, and the node had two. In each history five or six others had shunned it within one second, while its links were up and not silent.
They then refused it for 180 s, although each had free slots and no other member to give them to.

**Fix.** Below ten links, a node accepts a shunned peer once nobody else could take the slot, which is also when it would not shun one.
And with the default `publish_quorum`, a node that the witnesses show to be up to date makes do with the neighbours that it has.

**Test.** `a_shunned_node_returns_*` in `crates/rhizome-overlay/tests/overlay/healing.rs`, and `a_start_waits_for_no_member_that_has_no_stake` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs`.

**Cost.** In a small mesh a hostile peer returns too, as a suspect. A member that has not answered since a node's start still counts as a replacement there, so the shunning then runs its time.
