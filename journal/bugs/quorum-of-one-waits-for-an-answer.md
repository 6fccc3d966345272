# A producer that is a quorum alone waits for a first answer

**Status:** fixed before its release. **Found by:** [the mixes of rosters](../roster-mixes.md), in two of 5,000 seeds.

**How it showed.** Of two witnesses with the weights 9 and 3, the lighter was down. The other was the producer, and signed nothing after a restart.

**Cause.** A producer listens for further witnesses until 1 s after the first answer, and none came.

**Fix.** That second also begins when the producer finds that it needs no answer.

**Test.** `a_producer_that_is_a_quorum_alone_*` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs`.

**Cost.** Such a producer no longer hears a light witness that takes over 1 s to answer before it signs.
