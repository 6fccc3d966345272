# RS6. After a cured leap, overlapping `PUT`s overtake each other

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** A new signer's key had cured a leap. All 20 calls that came 10 ms after the next higher one got 410, and none without the leap.

**Cause.** `Line::accepted` only rises, so every true height passes the line by until the producer restarts.

**Cure to try.** Set it anew when a roster disowns blocks, or ask the mesh for it. See [the one rule for places](refused-put-is-overtaken.md).

**Test.** `a_call_waits_for_one_that_it_has_passed_also_after_a_cured_leap` in `crates/rhizome-transport/tests/places.rs`, an expected failure.
