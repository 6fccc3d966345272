# G6. After a handover, an emptied witness with over two thirds never returns

**Status:** open. **Found by:** the outside tester of quorums.

**How it showed.** The stakes were 10, 10, 10 and 71, in epoch 1. The large witness came back with an empty disk. It got all blocks but no epoch, and for 90 s there was no 201 and no node was ready. Real processes.

**Cause.** `should_follow` needs a third of the weight to name the epoch, and the node's own weight counts against that. Its copy would lack sources next.

**Fix.** It now [finds the epoch](ld9-empty-node-asks-the-first-terms-witnesses.md), and `status` advises a refounding.

**Undone.** We let it take office once every other witness and every producer had answered. A tester then replaced a producer's disk first, and had it catch up on a loser. The loser got a 200, since only a relay still had the winner (KD4).
Blocks that this witness confirms alone can be at any nodes, so no list of sources is enough.

**Test.** `a_witness_that_is_a_quorum_returns_from_an_empty_disk_after_a_handover` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs` is expected to fail.

**Second reading** (model-labelled, by reading). "No list is enough" is not shown. A witness that waits for every member misses a block only if no member has it any longer, and a refounding does no better then. That would cure the run above, and is untried.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). It has a cure. The attempt that was undone *vouched* at old heights. Let the witness wait until every member has answered, and then *close* every height up to the highest that any has shown, as a refounding does by the operator's word.
It can then confirm no loser. A block that it confirmed was also at its producer and at `publish_copies` others, so it is missed only if all of those have lost their disks too. With a member away it stalls as today. Untried, and it needs a model first.
