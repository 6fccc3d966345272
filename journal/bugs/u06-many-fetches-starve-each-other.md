# U6. Many fetches by hash at once starve each other

**Status:** fixed. **Found by:** outside review.

**How it showed.** Of 64 blocks of 2 MB that were asked for at once, none came in 40 s, and 236 MB were thrown away.

**Cause.** Every sought block was opened at once. Memory holds 48, so each evicted the oldest.

**Fix.** The host's searches take turns, for 32 MiB at once, and one that is repeated keeps its place. The blocks share one window of pulls for each sender, the nearest to completion first.
A search that brings nothing holds up the others for at most 1 s, unless the line is busy anyway.

**Test.** `a_hundred_blocks_that_are_fetched_at_once_all_come` in `crates/rhizome-transport/tests/transport.rs`, on real sockets;
`many_blocks_from_a_slow_holder_come_one_after_another_and_by_no_detour` and `searches_for_blocks_that_nobody_has_do_not_hold_up_another_for_long` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`.

**Cost.** A request behind 16 others waits for its turn. By reading, a hostile neighbour that streams false blocks for two hashes which the host keeps asking for, and nobody has, can hold up the requests behind them.
