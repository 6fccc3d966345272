# G6. After a handover, an emptied witness with over two thirds never returns

**Status:** fixed. **Found by:** the outside tester of quorums.

**How it showed.** The stakes were 10, 10, 10 and 71, in epoch 1. The large witness came back with an empty disk. It got all blocks but no epoch, and for 90 s there was no 201 and no node was ready. Real processes.

**Cause.** `should_follow` needs a third of the weight to name the epoch, and the node's own weight counts against that. Its copy would lack sources next.

**Fix.** It [finds the epoch by the others' stake](ld9-empty-node-asks-the-first-terms-witnesses.md). It takes office once every other witness and every producer have answered from that epoch, with sound disks and its roster. Each block that it confirmed is then named by its producer at least.

**Test.** `a_witness_that_is_a_quorum_returns_from_an_empty_disk_after_a_handover` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs`.

**Cost.** If it produces too, it may have confirmed blocks that only nodes out of reach have. The chain then needs a refounding, as `status` says.
