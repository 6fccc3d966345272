# V3. Beside one lying neighbour, a height that was skipped says `fetching` until it is pruned

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** A sole producer skipped two heights. The neighbours of a node that lists every height as held answered 503 for them for 275 s, on real processes. The fix of [R2](r02-stale-position-is-ready.md) caused it.

**Cause.** A height without a header counted as coming if any neighbour offered it.

**Fix.** An offer does not count if the sole producer's next header excludes the height.

**Test.** `a_height_that_a_sole_producer_skipped_is_denied_although_a_neighbour_offers_it` in `crates/rhizome-lab/tests/control_plane/readiness.rs`. On real processes the tester's case gave 404 at all five nodes, 3 runs of 3.

**Cost.** None. Other heights are [U38](u38-liar-keeps-a-height-fetching.md).
