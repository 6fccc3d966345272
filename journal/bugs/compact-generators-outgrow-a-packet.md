# A compact block cannot be fetched once its producer has left the roster

**Status:** fixed. **Found by:** the test suite, when the compact format became the default. No release had it.

**How it showed.** `fetch` of such a block ended in `Unknown` after 5 s, although a neighbour held it.

**Cause.** The asker needs the producer's 45 generators, which make a frame of 1,481 bytes, and a packet of 1,512 with its report. The mesh took frames of up to 1,523 bytes, but the link joined fragments only up to the MTU.

**Fix.** The link states the longest payload, and both go by that.

**Test.** `a_block_comes_by_hash_after_its_producer_has_left_the_roster` in `crates/rhizome-transport/tests/transport.rs`, and `the_longest_payload_arrives_*` in `crates/rhizome-link/tests/link/paths.rs`.

**Cost.** A neighbour's unfinished packets may take 4 % more memory.
