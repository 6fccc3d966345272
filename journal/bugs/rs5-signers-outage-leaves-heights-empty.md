# RS5. A signer that restarts under a fast chain leaves heights empty

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** At 100 blocks a second the signer was away for 0.1 s, three times. About 40 `PUT`s got 503 `signer`, and each got 410 when it was repeated after a second.

**Cause.** The node keeps a failed height open, but `Driver::handle_unsigned` gives it no place in the line. So higher heights pass, and the signer refuses all below its 64 highest.

**Cure to try.** Keep the place of a failed height for 1.5 s, as for `busy`. See [the one rule for places](refused-put-is-overtaken.md).

**Test.** `a_call_that_the_signer_has_failed_keeps_its_place` in `crates/rhizome-transport/tests/places.rs`, an expected failure.
