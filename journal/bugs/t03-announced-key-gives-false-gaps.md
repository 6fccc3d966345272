# T3. Once a successor is announced, skipped heights are gaps and say `fetching`

**Status:** fixed. **Found by:** testers of the core and the clients.

**How it showed.** A sole producer used odd heights, and a new key was announced for 5000. A relay that had missed nothing reported 100 gaps, and beside a liar [V3](v03-liar-keeps-a-height-fetching.md) was back.

**Cause.** A header excluded heights only while the roster had one producer.

**Fix.** It does wherever no other producer's term covers them.

**Test.** `heights_that_a_sole_producer_skips_are_no_gap_although_a_successor_is_announced` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** None.
