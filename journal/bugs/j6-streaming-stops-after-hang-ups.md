# J6. After 32 abandoned streams, a producer streams no more and does not say so

**Status:** open. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** A client hung up in 32 streams, and went on to the next height each time. Later streams got 201, but nothing of them left before their last byte. After 31 hang-ups they still left early.

**Cause.** `MAX_BEGUN` also counts the heights that the producer's later blocks have closed. Only the watermark frees them, so a longer `retain_blocks` makes it likelier.

**Fix.** None has been tried. A beginning could be forgotten once a later block of this node's is synced. The store's 64 slots for segments need the same.

**Test.** `a_producer_still_streams_after_32_hang_ups` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs` is expected to fail. It first shows that 31 do no harm.
