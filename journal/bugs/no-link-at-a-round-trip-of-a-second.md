# A node whose round trips take a second gets no link

**Status:** open. **Found by:** a tester of the core.

**How it showed.** Behind a line with a round trip of 1 s or more, a node never got a neighbour. It said that it was not ready. Real processes. In simulation that takes 2 s.

**Cause.** A dial lasts 2 s, and a probe is good for as long.

**Fix.** None. The timers of the link, the polls and the repairs all assume round trips well below a second, and no block could be on time there.

**Test.** `a_node_whose_round_trips_take_seconds_gets_a_link` in `crates/rhizome-lab/tests/control_plane/readiness.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it.
