# K11. An honest producer is refused after a restart, and its block is late

**Status:** open. **Found by:** outside review.

**How it showed.** Seven fault mixes broke `on-time`. In three a producer waited 2 to 5 s to be told the position. In two an old turn was refused as `too_old`.
One answered `busy` for 3 s after a power loss. In the last 14 of 21 nodes paused, 3 were down, and a block took 2.0 s.

**Cause.** The mix withholds the position for 5 s, and blocks are owed from 4 s after a start. By reading, `too_old` counts hostile producers' duds as progress.
The other two were not traced.

**Fix.** None.

**Test.** `an_honest_producer_is_not_refused_after_a_restart` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** For some seconds after a restart a producer may refuse a block. Give it the position at once, and repeat the call. No fix was tried: a refusal
is the safe answer while the position is unknown. That test is expected to fail.
