# C5, K2. One hostile producer erases nodes that have no position

**Status:** fixed. **Found by:** outside review.

**How it showed.** One producer of four signed 135 far turns. Plain relays lost every block, and closed all heights up to 2^40 for good. So
did a wiped validator whose host took 25 s to speak.

**Cause.** A node without a position went by its neighbours' median, and a neighbour without one counted as having reached every height.
Only the disk knew that positions are given.

**Fix.** The roster says so, by default with several producers. Only heights that the host or enough keepers have named push blocks out, and
no neighbour's word counts. See [the position](../../docs/embedding.md#several-producers).

**Test.** `a_hostile_producer_cannot_erase_the_relays_that_have_no_position` and
`a_third_of_the_producers_lead_no_relay_astray_and_do_not_stop_its_pruning` in `crates/rhizome-lab/tests/control_plane/hostless.rs`,
`*_after_a_common_restart` in `watermark.rs` beside it, `neighbours_cannot_move_the_watermark_of_a_wiped_node` in the lab's `attacks.rs`,
and `audit/hosts.py plain_relays`, 3 runs of 3.

**Cost.** Several producers with no position stop after the horizon, unless the roster says `positions = "trusted"`. A node without a host
stops while too few keepers have one: of two producers, either can stall it. Among over 127 producers the keepers are drawn by lot. By
calculation, with a third hostile, 4 lots in 100,000 have a hostile majority, and whoever adds the last key can try many lots.
