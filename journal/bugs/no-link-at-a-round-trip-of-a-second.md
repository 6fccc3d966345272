# A node whose round trips take over a second gets no blocks

**Status:** open. **Found by:** a tester of the core.

**How it showed.** A hidden member behind a delaying proxy got blocks at round trips of up to 1 s. Above that it was never ready and got none, and its link came and went or never formed. From 2 s it never linked. Real processes, 2 runs.

**Cause.** A link allows for a round trip of at most 1 s, and a dial lasts 2 s.

**Fix.** None. The timers of the link, the polls and the repairs all assume round trips well below a second, and no block could be on time there.

**Test.** `a_node_whose_round_trips_take_seconds_gets_a_link` in `crates/rhizome-lab/tests/control_plane/readiness.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it.
