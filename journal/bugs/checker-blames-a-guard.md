# The checker blames a producer that guards a block from just before a cut

**Status:** fixed. **Found by:** the fault mixes, in seed 84 of the second edition.

**How it showed.** Simulated: 16 nodes that keep 16 blocks are cut in halves for 50 s. The second producer said `busy` for block 31 until the heal, 21 s later, and `on-time` and `recovers` broke.
Version 0.3.0 passed, because it had no [guard](a01-unconfirmed-blocks-are-pruned.md). It went on signing, and the eight nodes of the other half lost heights 17 to 24 for good.

**Cause.** Block 31 would have pushed out block 15, which came from the first producer 2 s before the cut. It was confirmed, but only its own producer gets the receipts.
The next one cannot tell when the cut began, so it guards what came from 1 s before its last answered poll on. The checker excused a refusal only for blocks that came after the cut, which no producer can single out.

**Fix.** The checker also excuses it for another producer's block that came up to 4 s before the quorum was lost, the time that it gives nodes to settle everywhere else. The quorum must still have been missing ever since. The node is unchanged.

| Ruled out by reasoning | Why |
|---|---|
| Guard only later blocks | A block can reach the next producer before the cut and miss the other side. It would be lost. |
| Release a block that the answers to a poll list | They name heights and not hashes, and half of the weight is no quorum. |
| Always ask for the receipts of others' blocks | [That multiplies the receipts](../unconfirmed-blocks.md), and a cut can still fall between the two producers' answers. |

**Test.** `a_producer_may_refuse_for_anothers_block_only_if_that_came_within_4_s_of_losing_the_quorum` in `crates/rhizome-lab/tests/checker/quorums.rs` has one refusal that is excused and five that are not.
`a_producer_that_guards_a_block_from_just_before_a_long_cut_breaks_no_promise_and_leaves_no_gap` in `crates/rhizome-lab/tests/simulator/fault_mixes.rs` plays the seed.

**Cost.** One of several producers that has no quorum may stop early by the blocks of those 4 s, and the checker now accepts that. In this run it was one block: block 32 would have pushed out an unconfirmed one.
If the polls before a cut go unanswered, the guard can reach further back, and the checker still reports that.
