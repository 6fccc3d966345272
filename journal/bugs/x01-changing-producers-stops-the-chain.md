# X1. Adding, retiring or re-keying a producer stops the chain

**Status:** partly fixed. **Found by:** a tester of the watermark.

**How it showed.** After a reload that gave one of two producers a new key from height 1000, plain relays stopped 16 blocks later, and every `PUT` was 503.
Four successors got no block, and a sole producer's chain stopped as soon as a second was announced. The fix of [C1](c01-position-decides-what-a-node-learns.md) caused it.

**Cause.** The keepers and the trust in a sole producer changed at the reload, and not at the height at which the terms change.

**Fix.** Each run of heights has a committee: the producers whose terms cover it. Bulletins are counted for each committee, within its heights.
A run with one producer is trusted as a sole producer is, but only once [the chain](x08-far-term-erases-plain-relays.md) is within a horizon of it, so that it cannot erase those in office.
Producers with a `last_height` used to get only what was left of 127 seats, so a crowd could not be replaced at once. They now have 127 of their own. A committee that is drawn by lot still has 127 at most, and needs 64.

**Test.** `crates/rhizome-lab/tests/control_plane/terms.rs`, and `audit/positions.py key_change handover second_producer`, 3 runs of 3. The seats were only simulated: with 70 producers that 70 others were to replace, relays had no position, and now have it.
See `a_crowd_that_is_to_be_replaced_at_once_still_leads_plain_relays` there, and `a_crowd_that_hands_over_to_another_leads_until_its_terms_end` in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** The keepers' digest and lot have changed. Producers that are retired but still in the roster take seats, which slows signing by 10 ms each above ten, up to 2.5 s with 254 keepers. Not measured.
A request for bulletins may have 254 numbers. It ends early if they take over 1,100 bytes, and the other keepers' bulletins are then sent again.

**Retired crowds.** If over 127 producers have a `last_height`, those in office draw lots with those that have retired. A term that gets too few seats that way is now seated whole, from what is left of all 254, the latest first.
A whole term is weighed by stake, so a producer gains nothing by choosing one. The test is `so_it_does_although_the_roster_keeps_a_larger_crowd_that_has_retired` in `roster.rs`.

**Still open.** A term that does not fit those seats leads nobody. Nodes without a position then get its blocks late, [on the witnesses' word](../witnessed.md), or stop if most witnesses have none either. Delete the retired entries first.
A roster does not say where the chain is, and may have any number of terms, so no fixed number of seats serves them all. `so_it_does_between_two_other_large_crowds` is expected to fail.
