# UP4. A producer whose disk is replaced abandons confirmed blocks

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** After an empty disk, 138 to 565 confirmed blocks got marks `.abandoned`. Under `max_block_size = 1024` they filled their room at the next restart, and every `PUT` got 503.

**Cause.** The producer guarded each block of its own that it fetched, and gave up those beyond the window after 5 s. A mark counted as its block's length, but after a start as the longer file's.

**Fix.** A block that came from others is not guarded, and the mark of released blocks passes it. A start reads each block's length from its mark.

**Test.** `a_producer_with_a_new_disk_neither_waits_for_the_blocks_that_it_fetches_nor_abandons_them` in `crates/rhizome-lab/tests/control_plane/guarding.rs`, and `abandoned_blocks_take_the_same_room_after_a_start` in the store.

**Cost.** A producer that has lost its disk no longer asks by itself for the receipts of blocks that were unconfirmed then. Its client still can, by putting them again. A start reads every mark.
