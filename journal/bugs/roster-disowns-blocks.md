# A roster disowns confirmed blocks with only a warning

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Deleting one retired producer's entry shifted the turns, and disowned 16 blocks, mostly of other producers. `reload` warned and exited with 0. A relay that returned was ready without those blocks, and answered "cannot tell yet" for them.

**Cause.** Nodes check old blocks against the roster that they have now, and nothing compared a new roster with the blocks on disk before taking it.

**Fix.** A reload and `config check` refuse a roster that disowns a delivered or signed block which the last roster did not. `--disown`, `?disown=true` and the `_disowning` calls say that it is meant. The file `disowned` remembers the consent by block, so that a later, harmless change needs no flag. It has the roster's digest too, for a block that was being stored during the reload.

A node that lacks such a block says that the roster disowns it, once members list the height as used and none offers it. The `gap` comes when its watermark passes. We did not make it earlier: a gap is final, and until then the old roster brings the blocks back. Members also list a height as used while its block is cancelled or damaged.

**Test.** `crates/rhizome/tests/processes/disowning.rs`.

**Cost,** until [B5](b5-start-disowns-confirmed-blocks.md) was fixed. A start only warns, so an operator who restarts without `config check` is not stopped. Such a start loses nothing: holders still serve the blocks, a `PUT` of other bytes gets 409, a node that lacks one says 503, and the old roster brings them back until the watermark passes. A node that holds none of the blocks takes the roster unasked.

**Wrong steps.** At first a start refused too. The audit then retired a producer by the book while a relay was down, and that relay could never start again unattended: it held blocks that all others had pruned.

At first the new reason ended the wait for a 404 at once. A node that had just started then said 503 for a height that it could deny a moment later, which `a_node_whose_client_knows_nothing_yet_catches_up_by_its_neighbours_position` showed. The caller now waits its 3 s, as before.
