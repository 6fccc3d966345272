# U1 = S13. A block that came by hash first is not offered after a restart

**Status:** fixed. **Found by:** outside review.

**How it showed.** Two nodes fetched a block by hash before its header was admitted, and then gave receipts for it. After a restart neither listed it. The producer lost its disk, and other bytes for the height got a 201.

**Cause.** Nothing was recorded when a rival became its height's own block, and a start recovered only `Delivered` records.

**Fix.** A new record, `Promoted`, which is no second delivery. The block is stored like any other, and the rival's file goes once that record is durable. A rival that was never promoted is not taken for held: twice a second its header is shown to the gate, so the horizon and the judge still decide, and once it is listed the block is read from this disk. That also mends old directories.

**Test.** `a_confirmed_block_that_its_holders_fetched_by_hash_outlives_its_producers_disk` in `crates/rhizome/tests/processes/copies.rs` (3 of 3 on real processes), `a_promoted_rival_is_its_heights_own_after_a_power_loss_and_is_delivered_once` in `crates/rhizome-store/src/tests/rivals.rs`, and `a_block_that_came_by_hash_first_is_offered_for_catch_up_after_a_restart` in `crates/rhizome-node/tests/disk_faults.rs`. The story `asked_block_is_not_offered_after_a_restart` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** A promoted block is written twice. A judge is asked again twice a second about each rival whose height has no header, of 32 at most. An earlier release keeps the new record, but has to fetch that block again. Not measured.
