# Z4. A disowned block still uses up the heights that it skipped

**Status:** open. **Found by:** the outside tester of the operator's tools.

**How it showed.** The chain was at 10, and the sole producer's key signed one block at 1,000,000, which needs no `?leap=true`. After `--disown`, the new producer got 409 at 11, 12, 5,000 and 999,999. A refounding did not help. Real processes.

**Cause,** from reading. Witnesses promise a skip of up to 2^20 heights at once, and keep the promise of a disowned block.

**Proposed fix.** Delay the promise of any skip beyond the horizon, as is done for leaps. It has not been tried.

**Test.** `a_new_key_may_use_the_heights_that_a_disowned_block_skipped` in `crates/rhizome-lab/tests/control_plane/watermark.rs` is expected to fail.
