# A producer that is the only witness stays busy

**Status:** fixed before its release. **Found by:** [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds, and again in another run.

**How it showed.** The producer said `busy` for good. It guarded an old block that its own weight confirmed, but the nodes that were to give the `publish_copies` had a rival, or had pruned the height.
In the second history, one witness had a rival, two were down, and the restarted producer had no later block of its own.

**Cause.** Only other witnesses could rule a block out. Otherwise giving up took a later confirmed block, which the producer could not sign.
For the same reason a sole witness that had closed the height of a block of its own told the client `unconfirmed` at every try.

**Fix.** A producer gives up on a block that a quorum has, once the nodes that refuse it leave too few for the copies. The first fix also gave up in the second history, which [lost blocks](one-refusal-ends-the-guard.md). Its own closed heights rule a block out, as those of other witnesses do.

**Test.** `a_sole_witness_gives_up_*` and `a_sole_witness_refuses_*` in `crates/rhizome-lab/tests/control_plane/heavy_witnesses.rs`.

**Cost.** Neighbours that are nearly all hostile can end the guard of a block that a quorum of witnesses have stored. That causes no 201 and no 409.
