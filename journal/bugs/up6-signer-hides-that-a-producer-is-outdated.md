# UP6. With a remote signer, `outdated` shows in neither the status nor the metric

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A producer restarted, signed nothing, and lost its disk. Its blocks got 503 `outdated`, while the status had `outdated` false and `RhizomeOutdated` never fired.

**Cause.** The status left out every producer that has a signer, since only the signer can tell whether its record is current.

**Fix.** The signer's answer counts in the status and the metric, until the word or a signature. The word also clears that `signing_error`, which stayed until the next block.

**Still open.** The node says "healthy" until its first block is due, since the signer hears of a start only with a request to sign. The cure to try is a request without a header at each start. The signer's record would then be current in this story, and need no word.

**Test.** `sign_again_after_a_lost_disk` in `crates/rhizome/tests/processes/signer.rs` checks the status for two tests. `a_producer_whose_next_block_its_signer_will_refuse_says_outdated` is the expected failure.

**Cost.** None.
