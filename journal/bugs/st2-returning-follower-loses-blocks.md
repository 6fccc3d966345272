# ST2. A returning follower loses blocks that its pins hold

**Status:** fixed. **Found by:** the outside tester of stress and catch-up.

**How it showed.** All nodes kept 2,048 blocks. A follower missed 1,900 small ones, and returned to a chain of ten a second. It caught up at 33 a second, and yet got 5 to 16 final gaps with one pin, or 2 to 5 with two. The default window did not show it. Real processes.

**Cause.** There were four.

- The follower opens 48 small fetches for each pin, and a pin read 32 a second for it, for whichever request came next. A fetch that lost that race for 4 s counted as failed.
- `next_missed` then put the block behind all untried ones.
- The ranks for those fetches used up the pin's 500 replies a second, so some headers never came in time. With the other causes cured, that still left 2 gaps (simulated).
- A pin pruned faster than it read for a follower above 32 small blocks a second, or 8 of four generations, on any line.

**Fix.** A holder queues the requests that it puts off, and takes first those that it is about to prune. Each block that it prunes allows every neighbour two more reads. Headers have a budget of their own.
A block that most neighbours offer keeps its place after a failure. [The watermark waits](../lingering.md) for as long as the disk has room.

**Test.** `a_follower_that_was_away_for_less_than_a_long_window_loses_nothing` and `one_pin_serves_a_returning_follower_faster_than_it_prunes` in `crates/rhizome-lab/tests/control_plane/returning.rs`. The second lost 392 blocks of 2,000.

**Cost.** A neighbour can have twice the chain's rate read beyond the former limit, and get 400 headers a second beside the other replies.
