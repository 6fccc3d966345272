# OP4. A block that was signed again after a lost disk is never repaired

**Status:** open. **Found by:** the outside tester of the operator's tools.

**How it showed.** One relay had an unconfirmed block. The producer's disk was replaced, and the same bytes got their 201. The relay then lost that file. It stayed ready, and answered 503 `fetching` for all of 70 s, while three neighbours held the block. Real processes.

**Cause,** from reading. The second header differs from the first in its pace. `Entry::prefers` takes no other header once a block is delivered, and `Ledger::check_delivery` would refuse one.

**Proposed fix.** Let a repair take any admitted header of the same name. It has not been tried.

**Test.** `a_lost_file_is_fetched_again_although_the_others_have_the_block_under_a_second_header` in `crates/rhizome-lab/tests/control_plane/signing.rs` is expected to fail.
