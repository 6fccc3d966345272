# One refusal beside absent witnesses lets a producer prune an unconfirmed block

**Status:** fixed. **Found by:** [a second reading](../second-reading-0.4.md).

**How it showed.** Two of seven witnesses were down, and a third declined a block. After 10 s the producer stopped guarding the block, and then pruned it, although the two would have confirmed it.
A sole witness that was cut off with two declining nodes stopped guarding the only copies of a whole window.

**Cause.** Three rules took absent nodes for refusals: the one for witnesses, the one for `publish_copies`, and the minute of patience, which needed only a quorum for a later block.

**Fix.** One judge, `chain/prospects.rs`, adds up each node's own refusals of every kind, and gives up only if all the others could not confirm the block.

**Test.** `a_block_that_absent_witnesses_could_confirm_*` and the three after it in `crates/rhizome-lab/tests/control_plane/unconfirmed.rs`, and `a_sole_witness_keeps_the_only_copies_*` in `heavy_witnesses.rs` beside it.

**Cost.** Such a producer is `busy` once its window is full, until the absent nodes return, a roster replaces them, its host cancels the block, or it sets the block aside.
For `publish_copies` it goes by its neighbours and witnesses, or by eight nodes if those are fewer and the roster has them. A member beyond those might still have stored the block.

## The stall that followed

**How it showed.** In mix 304, one of six witnesses had signed a rival of a guarded block, and another was stopped for good. The producer stayed `busy`, although five could confirm its next block.

**Fix.** If enough nodes to confirm a block have answered for a minute, and the block is 3 minutes old and in the way, the producer *sets it aside*: it syncs a copy that no pruning removes, and only then goes on. The copy is served by hash.
There are 16 places. A block that over half of the weight and `publish_copies` others have stored gives its place up to a newer one. Any other keeps it until the operator moves the file.

**Test.** `worst_cases/guard.rs`, whose first test failed before. Mix 304 had ceased to stall before the fix, so it shows nothing. `crates/rhizome-store/src/tests/abandoned.rs` and `runtime/writer.rs` in `crates/rhizome-node/src` test the files.

**Cost.** The window then closes the height, so that block never gets its 201, and a witness that returns later reports a gap.

Such a block is now [abandoned](b7-other-producers-push-out-a-block.md#when-the-room-is-full) like any other, and the 16 places are gone. Their files are still served.
