# B2. A position that is far too high takes away a node's guard

**Status:** what is left is [an assumption](../../docs/guarantees.md#what-is-trusted). **Found by:** the project, as a documented limit.

**How it showed.** By reading: after such a position, or one step of the clock, a producer's far blocks counted towards the window until the node restarted.

**Cause.** Neither the host's position nor the clock's ever fell, and nothing else held the watermark back.

**Fix.** The clock's position falls again when the clock is set right by over a horizon. A trusted producer's leap is [on probation](../leaps.md) whatever the hosts say.

**Test.** `a_clock_that_is_set_right_*` in the mesh's `table/position.rs`, and `nor_do_they_if_the_hosts_have_given_a_wrong_position_too` in `crates/rhizome-lab/tests/control_plane/leaps.rs`.

**Cost.** A clock that is wrongly set back lowers the horizon too, until it is set right.

**Still open.** Where positions are given, a host's wrong position stands until a restart. It names only itself, so the node prunes only if the host goes on from there, or producers with over a third of the stake fill the heights below it.
No rule can cure that: the same calls and blocks are a true leap to a new epoch. Nor can a lower position take the higher back, since hosts may name heights in any order.

`hosts_that_go_on_from_a_wrong_position_lose_no_confirmed_block` in `crates/rhizome-lab/tests/control_plane/watermark.rs` is expected to fail.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. To wait for the witnesses' positions would guard one mistaken host, but not hosts that share the mistake, and the node would then trust others above its own consensus.
