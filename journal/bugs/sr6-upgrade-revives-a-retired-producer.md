# SR6. An upgrade puts a retired producer back in office

**Status:** fixed. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** On 0.4.0 the old key stopped at 10 of 4,999, and the new one ran from 5,000. After the upgrade one epoch seated the retired key in place of the present one, and the next undid that. No loss was seen. Real processes, 4 runs of 4.

**Cause.** 0.4.0 trusted such a roster wholly, and so saved no entered heights. Since the fix of [CO2](co2-successor-erases-the-chain.md), a start without them took the chain to be at 10, and the present term to be far off.

**Fix.** A node that has no such record, and was never given a position, takes the chain to have reached the blocks that it holds of another producer's sole term. Its own blocks do not count, since it may have signed them early.

**Test.** `an_upgrade_gives_no_office_to_a_producer_that_retired_early` in `crates/rhizome-lab/tests/control_plane/far_terms.rs`.

**Cost.** A successor whose early blocks a node stored under 0.4.0, or under `positions = "trusted"`, stays trusted at that node after such a start.
