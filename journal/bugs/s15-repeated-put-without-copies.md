# S15. A repeated `PUT` gets 200 without the copies that it stands for

**Status:** fixed. **Found by:** outside review.

**How it showed.** A wiped producer whose disk hung answered 200 with nothing synced. Restarted relays gave receipts for files that had been overwritten.

**Cause.** Both went by the mesh's table, which knows a header before the disk has the block, and takes a file for held by its length.

**Fix.** The store knows of each block whether it has been written or read whole since the start. A receipt and a repeated `PUT` both need that, and ask for the read if it is lacking. The `PUT` waits up to 10 s for it, and mends the producer's own file if that is damaged.

**Test.** `a_block_that_is_put_again_succeeds_only_once_it_is_synced_here`, `a_restarted_node_gives_no_receipt_before_it_has_read_the_block` and `a_block_that_is_put_again_mends_a_file_that_was_spoilt_while_its_producer_was_down` in `crates/rhizome-node/tests/disk_faults.rs`. The stories `confirmed_while_the_disk_hangs`, `receipts_for_spoilt_files` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** After a start, the first receipt for an old block waits for one read and the next request. Not measured.
