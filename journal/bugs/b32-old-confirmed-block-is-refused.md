# B32. A confirmed block is refused once the witnesses have pruned it

**Status:** fixed. **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** The producer kept 1,024 blocks, and the other witnesses 128. Block 1 was put again after 200 blocks, and got 409. If most neighbours kept 1,024 too, it got 503 `unconfirmed` for all of 45 s. Real processes.

**Cause.** The producer asks for receipts anew, although its log says that the block was confirmed, and the witnesses can give none below their floors.

**Fix.** The log's record of the confirmation gives the 200, once the witnesses have declined the block. Confirmations in the background are recorded too.

**Test.** `a_confirmed_block_that_its_producer_keeps_is_safe_*` in `crates/rhizome-lab/tests/control_plane/receipts.rs`. It checks the client's answer. As an expected failure it had asked for fresh receipts, which nobody can give.

**Cost.** That answer takes 10 s.
