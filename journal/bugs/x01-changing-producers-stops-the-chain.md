# X1. Adding, retiring or re-keying a producer stops the chain

**Status:** partly fixed. **Found by:** a tester of the watermark.

**How it showed.** After a reload that gave one of two producers a new key from height 1000, plain relays stopped 16 blocks later, and every `PUT` was 503.
Four successors got no block, and a sole producer's chain stopped as soon as a second was announced. The fix of [C1](c01-position-decides-what-a-node-learns.md) caused it.

**Cause.** The keepers and the trust in a sole producer changed at the reload, and not at the height at which the terms change.

**Fix.** Each run of heights has a committee: the producers whose terms cover it. Bulletins are counted for each committee, within its heights.
A run with one producer is trusted as a sole producer is, but only once [the chain](x08-far-term-erases-plain-relays.md) is within a horizon of it, so that it cannot erase those in office.

**Test.** `crates/rhizome-lab/tests/control_plane/terms.rs`, and `audit/positions.py key_change handover second_producer`, 3 runs of 3.

**Cost.** The keepers' digest and lot have changed. Producers that are retired but still in the roster take seats, which slows signing by 10 ms each above ten. Not measured.

**Still open.** There are 127 seats, and producers with a `last_height` get those that are left. If over half of a crowd is replaced at once, those in office
are too few, and nodes without a true position stop at their horizon until the successors' hosts have one. Replace fewer at a time. More seats
would need a longer request than fits a packet; that was not tried. `a_crowd_that_hands_over_to_another_leads_until_its_terms_end` in
`crates/rhizome-overlay/tests/roster.rs` is expected to fail.
