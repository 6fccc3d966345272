# G6. After a handover, an emptied witness with over two thirds never returns

**Status:** open. **Found by:** the outside tester of quorums.

**How it showed.** The stakes were 10, 10, 10 and 71, in epoch 1. The large witness came back with an empty disk. It got all blocks but no epoch, and for 90 s there was no 201 and no node was ready. Real processes.

**Cause,** from reading. `should_follow` needs a third of the weight to name the epoch, and the node's own weight counts against that. Its copy would lack sources next.

**Proposed fix.** Count the others' weight alone, and copy from all of them. That is safe only if they hold every block that it has confirmed by its own weight. It has not been tried.

**Test.** `a_witness_that_is_a_quorum_returns_from_an_empty_disk_after_a_handover` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs` is expected to fail.
