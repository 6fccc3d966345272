# V1. After `cancel`, one lost packet keeps the block coming

**Status:** partly fixed. **Found by:** a tester of the promises.

**How it showed.** At 30 % loss, up to 2,116 more pieces reached a relay from 1 to 3 s after it had cancelled a block.

**Cause.** The node told each neighbour once, and again only in answer to a request. A neighbour that pushes sends none.

**Fix.** The node also answers the last piece of each run of a cancelled block.

**Test.** `a_cancelled_block_stops_coming_although_the_first_word_of_it_is_lost` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes at 30 % loss, no piece came from 1 to 3 s after any of six cancels.

**Cost.** None.

**Still open.** In a simulated mesh of three, about 320 more pieces reached a neighbour of the producer in the 2 s after its cancel. By reading, the producer goes on pushing the generations for which that neighbour is a stand-in,
since it takes zero ranks for ignorance. It costs bytes while the block is live, and nothing is delivered. No cure was tried. `a_cancelled_block_stops_coming_from_its_producer` in the same file is expected to fail.
