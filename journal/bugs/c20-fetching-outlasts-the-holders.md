# C20, P12. `fetching` lasts over 5 s on an island

**Status:** open. **Found by:** outside review.

**How it showed.** Nodes that were cut off together in mid-block said `fetching` for 5.0 to 7.4 s.

**Cause.** They say so while any attempt is open. That lasts 4 s from its last progress, and they trade leftovers meanwhile.

**Fix.** None yet.

**Test.** The programme `islands` in `audit/`.

**Cost.** None.

**Still open.** A client sees 503 `fetching` for up to 2.9 s longer than promised, and should simply ask again. Ending it 1 s after the last
progress was tried, and left out: until [P3](p03-island-says-ready.md) is fixed, that only turns a true 503 into a false 404 sooner.
`a_node_that_is_cut_off_with_a_few_others_soon_stops_saying_fetching` in `crates/rhizome-lab/tests/control_plane/readiness.rs` is expected
to fail.
