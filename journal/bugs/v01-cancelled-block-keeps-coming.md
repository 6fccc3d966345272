# V1. After `cancel`, one lost packet keeps the block coming

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** At 30 % loss, up to 2,116 more pieces reached a relay from 1 to 3 s after it had cancelled a block.

**Cause.** The node told each neighbour once, and again only in answer to a request. A neighbour that pushes sends none.

**Fix.** The node also answers the last piece of each run of a cancelled block.

**Test.** `a_cancelled_block_stops_coming_although_the_first_word_of_it_is_lost` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. Not rerun on real processes.

**Cost.** None.
