# MC6. After an upgrade, a disowning start marks confirmed blocks as abandoned

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** The upgrade also lowered `max_block_size`. Forty confirmed blocks then filled the room for abandoned ones, and every `PUT` got 503 while the status was healthy.

**Cause.** The log of 0.4.0 has no confirmations. A full room showed only in the answer to a `PUT`.

**Fix.** Below the log's first confirmation, the height up to which blocks were released stands in. A full room is among the status's `file_errors`.

**Test.** `a_start_that_disowns_blocks_abandons_only_*` in `crates/rhizome-node/tests/formats.rs`. The status has no test.

**Cost.** None.
