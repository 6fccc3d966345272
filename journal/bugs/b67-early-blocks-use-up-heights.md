# B67. A hostile producer's early blocks use up their heights

**Status:** [an assumption](../../docs/guarantees.md#limits-of-the-design). **Found by:** the project, as a documented limit.

**How it showed.** A producer publishes its turns up to a horizon ahead, and is removed. Whoever has those heights then gets 409.

**Cause.** Nodes have delivered those blocks, and witnesses may have confirmed them.

**Why no fix is possible.** No height is delivered twice on one disk, and none has two confirmed blocks. Giving such a height back breaks both, and clients may have acted on the first block.
Delivering nothing above the position would avoid it, but a leader learns of its turn before the others do, and a host may need a block in order to move on. A horizon of 1 comes closest.
Heights whose blocks were not delivered do come back when the roster disowns them, and so do [those that a leap skipped](z4-disowned-block-keeps-the-heights-below-it.md).

**Test.** `a_new_key_is_refused_the_heights_that_the_old_one_used_up` in `crates/rhizome/tests/processes/membership.rs` shows the refusal. `a_removed_producers_early_block_leaves_its_height_to_the_next_owner` in `crates/rhizome-lab/tests/control_plane/watermark.rs` is expected to fail.

**Second reading** (model-labelled, by reading). The argument holds once a block is delivered. To deliver it early is a choice, though, so the loss can be prevented at a price: by a judge that puts such headers off, or by a short horizon.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. To store early blocks and deliver them only once the position has come is a horizon of 1 for the client, which a roster can already set.
