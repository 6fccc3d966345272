# A4. The loser is delivered unasked after the winner

**Status:** fixed. **Found by:** outside review.

**How it showed.** Real processes: a client fetched a height's confirmed block by hash. The node then finished the block whose header it had heard first, and delivered it too.

**Cause.** Only the listed block counted as the height's one. The lab's checker made the same mistake.

**Fix.** The mesh remembers which blocks it has handed over by hash, and cancels any other at those heights, now or when its header comes. The disk gives it those names at a start.
A rival also waits while the listed block is being stored, since two writers could deliver them in either order.
Storing the loser without delivering it was ruled out: each host would need the rule, and a second kind of record.

**Test.** `crates/rhizome-lab/tests/control_plane/rivals.rs`, and `a_block_that_follows_one_that_was_asked_for_breaks_once_too` for the checker.

**Cost.** Such a node neither relays the cancelled block nor gives a receipt for it, until its client asks for that one too.
