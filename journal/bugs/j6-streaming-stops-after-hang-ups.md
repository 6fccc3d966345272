# J6. After 32 abandoned streams, a producer streams no more and does not say so

**Status:** fixed. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** A client hung up in 32 streams, and went on to the next height each time. Later streams got 201, but nothing of them left before their last byte. After 31 hang-ups they still left early.

**Cause.** `MAX_BEGUN` also counts the heights that the producer's later blocks have closed. Only the watermark frees them, so a longer `retain_blocks` makes it likelier.

**Fix.** `MAX_BEGUN` counts only the beginnings above the producer's newest block. So 32 hang-ups in a row make one block go whole, and that block frees them all.

The mesh forgets no beginning, since a height whose signing has failed stays open below later blocks. The store gives up its lowest only when its 64 slots are full, and only below a delivered block that the node's own key has signed. No later start signs there.

**Test.** `a_producer_still_streams_after_32_hang_ups` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs`, and `a_full_file_gives_up_only_the_beginnings_below_a_block_of_its_own` in `crates/rhizome-store/src/tests/segments.rs`.

**Cost.** The mesh keeps up to 32 headers for each of its blocks in the window.
