# CO6. A false offer keeps a fetched block undelivered

**Status:** open. **Found by:** an outside tester of the core.

**How it showed.** A node had cancelled a confirmed block, and then asked for it by hash. A near member with no stake, which was a mock, offered the true bytes under a header of its own. Each `GET` gave 200, with no delivery and no file, and `/proof` gave the mock's header. Real processes.

**Cause,** from reading. `Searches::hand_over` ends a search on the first whole transfer. If the roster does not admit its header, the block is only handed over, even if the true header is listed or on offer.

**Proposed fix.** While an admitted header is known, pull only under that. It has not been tried.

**Test.** `a_cancelled_block_is_delivered_by_hash_although_a_liar_offers_it_under_another_header` in `crates/rhizome-lab/tests/control_plane/by_hash.rs` is expected to fail.
