# `status` of a new network blames lost links

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Two seconds after their start, six of six nodes said "had lost its links" and "the number of neighbours: 0", above a table of five.

**Cause.** `explain` counts a node's links at the start of a window, which is right for a block. The present limit uses the last 5 s as its window, so it counted the links before the process began. The headline assumed that a node without links had lost them.

**Fix.** A window says when links are counted, and for the present limit that is now. The headline speaks of lost links only if the trace shows one that ended. Otherwise it says that the node had not found its neighbours yet.

**Test.** `a_node_that_has_just_started_is_not_said_to_have_lost_links` in `crates/rhizome-lab/tests/simulator/explain.rs`.

**Cost.** A node that has found neighbours again no longer names the outage as its present limit.
