# A lot from a roster that is not in office makes a node ready

**Status:** fixed before its release. **Found by:** [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds.

**How it showed.** Among 66 members, a node on the side of a partition that had no quorum loaded a roster with other stakes. It stayed ready without a block that the other side had confirmed.

**Cause.** A node that is no witness polls a secret lot, which is drawn by the stakes in its own roster. Those need have nothing in common with the weights in office.

**Fix.** A node has a lot only while its roster wishes for the witnesses that it reads.

**Test.** `crates/rhizome-lab/tests/control_plane/drawn_rosters.rs`.

**Cost.** From a reload until the handover, a node reads the witnesses every 2 s in place of every 30 s. That load was not measured in a large network.
