# T18. A header that its producer has forgotten hides the gap of confirmed blocks

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** A sole producer signed 14 after 10 on an island, got no 201, and lost its disk. Its client then put 11 to 13, which were confirmed. A relay from the island that was away for a whole window reported no gap for those. Real processes, 3 runs of 3.

**Cause.** The relay believes the header. The same key signed both, so [the members' memory of signers](t12-late-node-believes-a-wrong-exclusion.md) shows nothing.

**Fix.** A skip is no gap only once [the witnesses have proven it](../skips.md), and a 404 under it rests on the same proof.
At first members remembered their last 16 stretches of consecutive pruned blocks instead. That missed a sparse chain, and no bounded memory can keep every height.

**Test.** `a_header_that_its_producer_has_forgotten_*` and `a_forgotten_header_hides_no_confirmed_block_of_a_sparse_chain` in `crates/rhizome-lab/tests/control_plane/terms.rs`, and `skip_proofs.rs` beside it.

**Cost.** A node that is away for a whole window reports its last few skips as gaps.
