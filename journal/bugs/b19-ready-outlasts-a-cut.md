# B19. A node that is cut off says "ready" for up to 5 s

**Status:** open. **Found by:** the project's own audits.

**How it showed.** In `returns` and `islands`, real nodes that were cut off together said "ready" without confirmed blocks for up to 4.8 s. The audit's `caught_up` allows 2 s, and failed.

**Cause.** The witnesses' word is good for 5 s, and a node asks for it every 2 s. [The manual](../../docs/guarantees.md#ready-and-404) promises those 5 s. Where seats are drawn, [a few nodes needed 40 s](cut-around-the-seats.md).

**Fix.** [Vouchers](../idling.md) have ended the 40 s. None was tried for the 5 s. No node sees a cut at once, unless each confirmation waits for every node's word to expire. A shorter time is possible: it takes more polls, and fewer lost ones would make a sound node unready.

**Test.** `nor_are_they_after_2_s` in `crates/rhizome-lab/tests/control_plane/readiness.rs` is expected to fail. The test before it holds the node to 5 s, and so does the lab's `up-to-date`.
`worst_cases/drawn_seats.rs` beside it holds drawn seats to the same.

**Cost.** None.

**Second reading** (model-labelled, by reading). The argument holds only for an answer from memory. A request for "ready" could poll the witnesses afresh, as a 404 does, which would meet the 2 s and send nothing unasked. That is untried.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). It has a cure where it matters. `/readyz` and `ready()` can wait for a poll that began after the request, as a 404 does, and requests that come together can share one.
That costs a round trip, and polls only at nodes that are asked. Any answer still ages on its way to the client. Untried.
