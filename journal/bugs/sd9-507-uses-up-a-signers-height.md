# SD9. With a remote signer, a 507 uses the height up

**Status:** fixed. **Found by:** the outside tester of disk faults, on real processes.

**How it showed.** A `PUT` on a full disk got 507, which says that the height is still free. Other bytes then got 409 `conflict`.

**Cause.** The signer had recorded the hash, and `report_signed` asked only the node's store.

**Fix.** If a signer has signed the header, a failure to store the block is 503 `in_doubt`, after which a client puts the same bytes.

**Test.** `a_block_that_the_signer_has_signed_and_the_disk_refuses_is_in_doubt` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** None.
