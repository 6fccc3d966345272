# The simplex example votes before its store has the block

**Status:** fixed. **Found by:** a tester.

**How it showed.** A validator whose store failed still voted for the block. So after a loss of power, a finalised block could be in no store. [The guide](../../docs/embedding.md) says to store a block before the vote.

**Cause.** The application started the write and did not wait for it, and the store never synced. A leader stored its own block only when it built on it or executed it.

**Fix.** The store replaces each file at once and syncs it, and `verify` waits for that. So does `certify`, which comes before every vote to finalise, the leader's too.
A leader's proposal still counts as its vote to notarise, since it has no proof to store until it has published (B13).
By reading, that loses no final block. Every vote to finalise follows `certify`, and every proposal or vote on a child follows `ancestry`, and both wait for the store.
A notarisation also has the votes of other validators, at least one of them honest, who have stored the block. The exception is a sole validator, whose notarised block nobody else relies on.
Publishing within `propose` would close it, but would sign candidates that the engine may still replace, and so make evidence against honest leaders. It was not built.

**Test.** `a_validator_votes_only_for_a_block_that_its_store_has` in `integrations/simplex/src/bin/chain/app.rs`, in one process. No power was cut, so the syncs are shown by reading alone.

**Cost.** A vote waits for the write and four syncs. Not measured: the figures in the example's README are older.
