# G5. A handover closes heights that were in no dispute

**Status:** fixed. **Found by:** the outside tester of confirmations and handovers, on real processes.

**How it showed.** Beside judges that took 400 ms, the newest block got 409 at a change of stake, and every node delivered it. So did about 30 blocks that two witnesses had missed.

**Cause.** A new witness closed every height at which it had not yet delivered the block that its sources held, and a closed height got no receipt for any block.

**Fix.** It first stores those blocks. A height at which only the inherited block may have been confirmed is [bound to that block](../custody.md#bound-heights), which gets receipts.

**Test.** `a_block_that_awaits_verdicts_during_a_handover_is_confirmed_afterwards` in `crates/rhizome-lab/tests/control_plane/custody.rs`.

**Cost.** See [the design](../custody.md#cost).
