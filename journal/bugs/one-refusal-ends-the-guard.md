# One refusal beside absent witnesses lets a producer prune an unconfirmed block

**Status:** partly fixed. **Found by:** [a second reading](../second-reading-0.4.md).

**How it showed.** Two of seven witnesses were down, and a third declined a block. After 10 s the producer stopped guarding the block, and then pruned it, although the two would have confirmed it.
A sole witness that was cut off with two declining nodes stopped guarding the only copies of a whole window.

**Cause.** Three rules took absent nodes for refusals: the one for witnesses, the one for `publish_copies`, and the minute of patience, which needed only a quorum for a later block.

**Fix.** One judge, `chain/prospects.rs`, adds up each node's own refusals of every kind, and gives up only if all the others could not confirm the block.

**Test.** `a_block_that_absent_witnesses_could_confirm_*` and the three after it in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`, and `a_sole_witness_keeps_the_only_copies_*` in `heavy_witnesses.rs` beside it.

**Cost.** Such a producer is `busy` once its window is full, until the absent nodes return, a roster replaces them, or its host cancels the block.
For `publish_copies` it goes by its neighbours and witnesses, or by eight nodes if those are fewer and the roster has them. A member beyond those might still have stored the block.

**Open: mix 304 fails as a stall,** alone among seeds 0 to 1,399. Of six witnesses, one has signed a rival of a guarded block, and the mix stops a liar for good. The producer stays `busy`.
With that node started again, it goes on within 2 s. No producer can tell that history from one in which the node returns, so the mixes' demand for progress and this guard cannot both hold. The mixes are unchanged.
