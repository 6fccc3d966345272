# V1. After `cancel`, one lost packet keeps the block coming

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** At 30 % loss, up to 2,116 more pieces reached a relay from 1 to 3 s after it had cancelled a block. In a simulated mesh of three, about 320 more reached a neighbour of the producer.

**Cause.** The node told each neighbour once, and again only in answer to a request. A neighbour that pushes sends none. And it told them with ranks of 0, which is just what a node says that does not know yet of a generation that is climbing to it. So the producer went on pushing those.

**Fix.** The node also answers the last piece of each run of a cancelled block. It says so with feedback that has no reports, after which nothing is pushed to it.

**Test.** `a_cancelled_block_stops_coming_although_the_first_word_of_it_is_lost` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`. On real processes at 30 % loss, no piece came from 1 to 3 s after any of six cancels. `a_cancelled_block_stops_coming_from_its_producer`, in the same file, is for the second cause.

**Cost.** Wire: feedback without reports has a meaning.
