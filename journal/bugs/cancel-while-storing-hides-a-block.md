# A block that is cancelled on its way to the disk can be denied, or stand in for another

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** Of three members one was cut off, and the producer's client cancelled each block 2 to 9 ms after its `PUT`, which got 201. The other holder died. The third member then said 404 for 10 or more of 40 blocks. A witness whose disk hung on a cancelled block also gave a receipt for a standby's, which it never stored. Real processes, 3 runs of 3 each.

**Cause.** The cancel ended the transfer, so the disk's answer found none. The table never learnt that the block was delivered, and answers to polls did not list it. A reload could drop its header, and the disk's answer then counted for the next block at that height.

**Fix.** The table keeps the header until the disk has answered, and takes that answer without a transfer. The first form counted the block as delivered at once, and a tester showed that a failed write then shut its height for good. A producer also lists its own cancelled block before that answer, since another tester got the 404 from a slow or full disk. No tester has attacked that last change.

**Test.** `a_block_that_is_cancelled_on_its_way_to_the_disk_*` in `crates/rhizome-mesh/src/table/tests.rs`, and `a_producer_lists_its_cancelled_block_*` in `polls/mod.rs`.

**Cost.** Among three members, a block that its producer has cancelled gives 503 and no 404, even if it was never confirmed.
