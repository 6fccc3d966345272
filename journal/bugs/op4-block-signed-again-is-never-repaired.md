# OP4. A block that was signed again after a lost disk is never repaired

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** One relay had an unconfirmed block. The producer's disk was replaced, and the same bytes got their 201. The relay then lost that file. It stayed ready, and answered 503 `fetching` for all of 70 s, while three neighbours held the block. Real processes.

**Cause,** from reading. The second header differs from the first in its pace. `Entry::prefers` takes no other header once a block is delivered, and `Ledger::check_delivery` would refuse one.

**Fix.** A repair takes another header of the same producer for the same bytes. The store replaces the file, and then records the header as `Promoted`, which is no second delivery. A file's checksum covers its header, so a crash in between leaves a damaged file, which is fetched again.

**Test.** `a_lost_file_is_fetched_again_although_the_others_have_the_block_under_a_second_header` in `crates/rhizome-lab/tests/control_plane/signing.rs`, and `a_file_that_is_repaired_under_a_second_header_is_no_second_delivery` in the store.

**Cost.** One record.
