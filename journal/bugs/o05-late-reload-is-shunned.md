# O5, O6. A node that reloads its roster late is shunned by every member

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A relay reloaded 40 s after the others. All had dropped it as useless, and it got no block for 148 s. Eight such nodes
made an island that denied confirmed blocks.

**Cause.** A header that the roster refused got no answer, so its sender took the node for deaf.

**Fix.** It is answered with empty ranks, as one that waits is.

**Test.** `a_node_that_reloads_its_roster_late_keeps_its_neighbours_and_catches_up` in `crates/rhizome-lab/tests/control_plane/headers.rs`,
and the tester's two cases on real processes, one run each. Nodes caught up 2 s after their reload. In the first case 2 of 18 members had
still dropped the late one.

**Cost.** Its neighbours' `status` no longer names such a node. Its own says that its roster may be out of date.
