# After all witnesses have lost a disputed block, nodes stay on the loser's header

**Status:** open. **Found by:** a second reader, from an assertion that had been taken out of a test.

**How it shows.** Simulated. A height has a confirmed block, and a second header whose block is never sent. All four witnesses lose their files of the first, and hand over while its other holders are cut off.
A minute after the heal, six former witnesses and producers have the block. The four new witnesses and a node that was away still hold the loser's header, say "ready", and answer `fetching`. None says 404, and a request by hash gets the block.

**Cause.** It was not traced. By reading, a node gives up a header only for a block that the witnesses hold, and here none does. Four faulty witnesses of four are beyond [what "ready" promises](../../docs/guarantees.md#confirmed-blocks).

**Fix.** None was tried. Ask for the block by hash.

**Test.** `that_block_comes_once_its_first_witnesses_are_in_reach_again` in `crates/rhizome-lab/tests/control_plane/worst_cases/fetched_rivals.rs` is expected to fail.
