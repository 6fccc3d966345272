# B32. A confirmed block is refused once the witnesses have pruned it

**Status:** open. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** The producer kept 1,024 blocks, and the other witnesses 128. Block 1 was put again after 200 blocks, and got 409. If most neighbours kept 1,024 too, it got 503 `unconfirmed` for all of 45 s. Real processes.

**Cause,** from reading. The producer asks for receipts anew, although its log says that the block was confirmed, and the witnesses can give none below their floors.

**Proposed fix.** Answer 200 from the log for a confirmed block that the witnesses have pruned. It has not been tried.

**Test.** `a_confirmed_block_that_its_producer_keeps_is_safe_after_the_witnesses_have_pruned_it` in `crates/rhizome-lab/tests/control_plane/receipts.rs` is expected to fail.
