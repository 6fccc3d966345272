# CO6. A false offer keeps a fetched block undelivered

**Status:** fixed. **Found by:** an outside tester of the core.

**How it showed.** A node had cancelled a confirmed block, and then asked for it by hash. A near member with no stake, which was a mock, offered the true bytes under a header of its own. Each `GET` gave 200, with no delivery and no file, and `/proof` gave the mock's header. Real processes.

**Cause,** from reading. `Searches::hand_over` ends a search on the first whole transfer. If the roster does not admit its header, the block is only handed over, even if the true header is listed or on offer.

**Fix.** While an admitted header is listed or on offer, the asker neither pulls nor takes the block under a foreign one, for 2.5 s. If it then takes a foreign one, it still undoes the cancel of the listed block, which is fetched and delivered as usual.

**Test.** `a_cancelled_block_is_delivered_by_hash_although_a_liar_offers_it_under_another_header` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`.

**Cost.** A hostile producer that signs an admitted header for the hash can delay a block with a foreign header by 2.5 s.

**What is left.** If no admitted header is listed or on offer, a proof may bear any key. A liar's header then looks like that of a retired producer, or of one that an old roster lacks, and syncing needs both.
