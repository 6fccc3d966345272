# A handover closes the height of a block that is beyond the horizon

**Status:** open. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** The hosts give a first position far below the chain. A producer that is a witness then signs a block beyond the horizon, and the witnesses change while one of them is down.
The block is the only one at its height, and gets a final 409 once the position has caught up. It had no 201.

**Cause,** from reading. The producer names its premature block as delivered and not held. The estate takes only held names, so no new witness inherits the block.
But `objections` in `epochs/copy.rs` counts every name, so the height is shut.

**Fix.** None has been tried. A premature block has had no receipt, and so need not object.

**Test.** `a_block_beyond_the_horizon_during_a_handover_is_confirmed_afterwards` in `crates/rhizome-lab/tests/control_plane/custody.rs` is expected to fail. The mixes count it as `UndisputedRefused`, and fail on it.
