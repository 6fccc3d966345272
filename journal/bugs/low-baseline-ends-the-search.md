# A baseline that is a little too low ends the first search

**Status:** fixed. **Found by:** a test, once the draws had shifted.

**How it showed.** Simulated, at 30 % loss: one node of 16 took its 1,000 Mbit/s for a policer of 199, and got the first block 110 ms after the others.

**Cause.** After a second its idle loss was 21 %. So every train seemed to lose a tenth, and the first congested check ended the search.

**Fix.** The first search goes on until a train has met a queue or lost a fifth.

**Test.** `trains_that_all_lose_a_little_more_than_the_baseline_do_not_end_the_search` in `crates/rhizome-congestion/src/tests.rs`, and
`the_first_block_is_as_fast_as_with_exact_ceilings_through_random_loss` in `crates/rhizome-lab/tests/simulator/congestion.rs`.

**Cost.** A policer near 200 Mbit/s may get two more trains at the first start.
