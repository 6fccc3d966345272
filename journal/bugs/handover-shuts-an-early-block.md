# A handover closes the height of a block that is beyond the horizon

**Status:** fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** The hosts give a first position far below the chain. A producer that is a witness then signs a block beyond the horizon, and the witnesses change while one of them is down.
The block is the only one at its height, and gets a final 409 once the position has caught up. It had no 201.

**Cause.** The producer names its premature block as delivered and not held. The estate takes only held names, so no new witness inherits the block.
But `objections` in `epochs/copy.rs` counts every name, so the height is shut.

**Fix.** A producer gives no receipt for its premature block, and so need not name it.

**Test.** `a_block_beyond_the_horizon_during_a_handover_is_confirmed_afterwards` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** None. After a restart the producer [no longer knows that the block is premature](rt7-early-block-keeps-restarted-nodes-unready.md).
