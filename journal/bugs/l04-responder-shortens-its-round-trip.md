# L4. A member can make its round trip zero

**Status:** fixed. **Found by:** outside review.

**How it showed.** A responder that sent its first sealed packet together with its response was measured at 0 ms from 300 ms away, and so outranked near neighbours.

**Cause.** The dialler timed from the response to that packet, and the responder has the keys before either.

**Fix.** The dialler times from its initiation to the response.

**Test.** `a_responder_that_does_not_wait_for_the_dialler_cannot_shorten_the_handshakes_round_trip` in `crates/rhizome-link/tests/link/handshake.rs`. The review's simulation of 300 nodes was not run again.

**Cost.** None.
