# C16. One hostile producer keeps its neighbours unready

**Status:** open. **Found by:** outside review.

**How it showed.** One producer of three signed a dud for each turn, and said that it held it. Its neighbour delivered every honest block,
and was never ready.

**Cause.** A block on offer counts until it has failed twice, and the next dud comes sooner.

**Fix.** None yet. It needs the rule of [P3](p03-island-says-ready.md), under which one keeper's offers do not count.

**Test.** It has no real-process case.

**Cost.** None.

**Still open.** `/readyz` stays at 503 beside such a producer, and absent heights give 503 for 404. Blocks still arrive. Retire the
producer. Ignoring a neighbour whose offers have failed was tried, and left out: a node would then be ready while it fetches from one slow,
honest holder, which is the worse error. `one_hostile_producer_does_not_keep_its_neighbours_unready` in
`crates/rhizome-lab/tests/control_plane/readiness.rs` is expected to fail.
