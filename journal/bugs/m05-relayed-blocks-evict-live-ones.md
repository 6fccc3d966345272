# M5. A neighbour that is no producer pushes live blocks out of memory

**Status:** fixed. **Found by:** outside review.

**How it showed.** One neighbour, the lab's `lodger`, had a node open empty blocks under 60 members' keys. An honest block was evicted again and
again, and took 4.6 s.

**Cause.** Memory was shared by the key that had signed a header, which anyone can choose for a block that is offered by hash. Each nearer offer
opened another transfer, and plain queries kept them all alive.

**Fix.** All blocks that are in memory only by hash count as one producer's, and go first once they take half of the bytes. A search keeps one
transfer for each neighbour's latest offer, and the most complete of the rest. An unfinished transfer ends 1.5 s after the last request, or once the
block is held. Each pair of asker and offerer has 16 transfers opened a second, so that neither kind of attacker can use up an honest pair's ration.
Second manifests of such a block are not checked.

**Test.** `blocks_that_are_relayed_for_a_neighbour_do_not_push_a_live_one_out_of_memory` and four more tests of relayed blocks in
`crates/rhizome-lab/tests/fuzz/busy.rs`, and `empty_blocks_under_sixty_keys_make_no_block_late` in `crates/rhizome-lab/tests/attacks.rs`. Simulated,
`lodger.toml` kept every promise on 8 of 8 seeds, with a p99 of at most 1.03 times that without the attack.
Only the simulator shares keys, so it has no real-process case. One run of a lodger with a single key kept every promise.

**Cost.** Availability: a relay that hears no request for 1.5 s starts the block afresh, and a host that fetches over 80 MiB by hash at once loses
some of that first when memory is full. Not measured.
