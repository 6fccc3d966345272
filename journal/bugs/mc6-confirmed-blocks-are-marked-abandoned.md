# MC6. After an upgrade, a disowning start marks confirmed blocks as abandoned

**Status:** partly fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** The upgrade also lowered `max_block_size`. Forty confirmed blocks then filled the room for abandoned ones, and every `PUT` got 503 while the status was healthy.

**Cause.** The log of 0.4.0 has no confirmations. A full room showed only in the answer to a `PUT`.

**Fix.** The height up to which blocks were released stands in. Since [DK3](dk3-block-that-is-put-again-loses-its-guard.md) it holds after a cured leap too, so a repeated `PUT` of an old block no longer limits it. A full room is among the status's `file_errors`.

**Test.** `a_start_that_disowns_blocks_abandons_only_*` and `a_repeated_put_of_an_old_block_*` in `crates/rhizome-node/tests/formats.rs`. `a_producer_whose_abandoned_blocks_fill_their_room_*` in `crates/rhizome-node/src/runtime/writer.rs` checks the status.

**Cost.** None.

**Still open (MD3).** 0.3.0 kept no such height. Its blocks are still marked, and the status says so. No fix is possible, since its directory does not say which blocks were confirmed.
