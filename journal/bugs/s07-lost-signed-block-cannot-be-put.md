# S7. A signed block whose file is lost cannot be put again

**Status:** fixed. **Found by:** outside review.

**How it showed.** The power went just after signing, and the file could not be read at the start. The same bytes then got 507 on every try.

**Cause.** The mesh was not given the header. It signed a new one with another pace, which the ledger refused.

**Fix.** The start lists such a header as lost, so the same bytes are taken back under it. The node also goes on trying to read the file, and sends the block if it can.

**Test.** `a_signed_block_whose_file_is_lost_is_taken_back` and `a_signed_block_that_the_start_could_not_read_is_sent_once_it_can_be_read` in `crates/rhizome-node/tests/disk_faults.rs`. The story `signed_bytes_are_lost` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** None.
