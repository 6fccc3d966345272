# A producer that is the only witness stays busy

**Status:** fixed before its release. **Found by:** [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds, and again in another run.

**How it showed.** The producer said `busy` for good. It guarded an old block that its own weight confirmed, but the nodes that were to give the `publish_copies` had a rival, or had pruned the height.
In the second history, one witness had a rival, two were down, and the restarted producer had no later block of its own.

**Cause.** Only other witnesses could rule a block out. Otherwise giving up took a later confirmed block, which the producer could not sign.
For the same reason a sole witness that had closed the height of a block of its own told the client `unconfirmed` at every try.

**Fix.** A producer gives up on a block that a quorum has, if after 10 s most neighbours have answered, some refuse it, and the copies are too few. It also gives up if a quorum have answered by then, and too few of those have the block. Its own closed heights rule a block out, as those of other witnesses do.

**Test.** `a_sole_witness_gives_up_*` and `a_sole_witness_refuses_*` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs`, and `a_block_that_only_absent_witnesses_*` in `unconfirmed.rs` beside it.

**Cost.** Neighbours that are mostly hostile can end the guard of a block that a quorum of witnesses have stored. So can a witness that refuses a block while others are away for 10 s. Neither causes a 201 or a 409.
