# A sole witness proves a skip over a height that it has closed

**Status:** fixed before its release. **Found by:** [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds.

**How it showed.** A block got its 201. The next roster disowned it, and gave all the stake to a node that had never had it. That node closed the height, and later pruned it with no `gap`.

**Cause.** The next header skipped the height. Other members' closed heights counted against a skip, but the node's own did not, and its own vote was enough.

**Fix.** A node vouches for no height that it has closed. A producer also signs no `previous` below one.

**Test.** `a_sole_witness_proves_no_skip_*` and `nor_does_it_sign_such_a_skip` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs`.

**Cost.** A height that the producer has closed is a `gap`, even if the other witnesses could have proven it empty.
