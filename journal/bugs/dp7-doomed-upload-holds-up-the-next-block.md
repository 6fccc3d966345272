# DP7. An upload that can only get 410 holds up the next block

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** A slow client uploaded height 5 for 8 s, after height 10 was confirmed. Height 11 took 8 s, and 0.02 s in the control. By reading it can take 30 s. 0.5.0 does not wait.

**Cause.** `sign` in the node's `api/blocks.rs` gives a place to any height without a delivered block, even one that is closed, pruned or another producer's.

**Cure to try.** Give a place only to a height that this node could still sign. See [the one rule for places](refused-put-is-overtaken.md).

**Test.** `a_put_does_not_wait_for_an_upload_at_a_closed_height` in `crates/rhizome/tests/processes/overlapping.rs`, an expected failure.
