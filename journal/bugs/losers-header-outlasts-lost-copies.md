# After all witnesses have lost a disputed block, nodes stay on the loser's header

**Status:** open. **Found by:** a second reader, from an assertion that had been taken out of a test.

**How it shows.** Simulated. A height has a confirmed block, and a second header whose block is never sent. All four witnesses lose their files of the first, and hand over while its other holders are cut off.
A minute after the heal, six former witnesses and producers have the block. The four new witnesses and a node that was away still hold the loser's header, say "ready", and answer `fetching`. None says 404, and a request by hash gets the block.

**Cause.** It was not traced. By reading, a node gives up a header only for a block that the witnesses hold, and here none does. Four faulty witnesses of four are beyond [what "ready" promises](../../docs/guarantees.md#confirmed-blocks).

**Fix.** None was tried. Ask for the block by hash.

**Test.** `that_block_comes_once_its_first_witnesses_are_in_reach_again` in `crates/rhizome-lab/tests/control_plane/worst_cases/fetched_rivals.rs` is expected to fail.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). It has a cure. The new witnesses were handed the block's name, six members in reach have the bytes, and a request by hash finds them.
So a witness that keeps a name without its block should make that request itself, again and again with a growing pause, while the height is in its window. Once most hold the block, the other nodes follow as at any disputed height. Untried.
