# N5 and P10. The first blocks after lines change are late

**Status:** open. **Found by:** outside review.

**How it showed.** When lines fell from 2,000 to 200 Mbit/s between two blocks, the next took up to 1,814 ms on 7 of 8 simulated seeds, and 1,800 ms on real
processes. In the audit 6 of 496 deliveries were late by up to 0.64 s, all within 3 s after a slow line had healed. After all lines had 10 Mbit/s for 5 s,
`recovers` broke in 1 of 24 simulated runs.

**Cause.** The first cut comes after 416 ms, and is too shallow. Receivers take the senders' drops for their own, and time their requests by a pace that is ten
times too fast. After a slow time, paths stay marked as narrow. The audit's case was not traced.

**Fix.** None.

**Test.** `the_block_after_fast_lines_have_fallen_to_the_slowest_is_on_time` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** A block or two after a sudden change of rates can take about 2 s. A ceiling at the lower rate avoids the fall. The test plays only the fall:
[the checker](k13-checker-passes-breaches.md) still gives 6 s of grace after a heal. Not judging the downlink while senders are congested gained only 30 ms.
That test is expected to fail.
