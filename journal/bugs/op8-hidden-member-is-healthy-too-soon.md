# OP8. A hidden member's status is healthy during a stalled change

**Status:** open. **Found by:** an outside tester of the operator's tools.

**How it showed.** A hidden member that does not produce had the new roster. It said "ready and healthy" while both leavers were still witnesses, so by the guide they would have been stopped. Real processes.

**Cause,** from reading. It follows no epoch, so `problems` in `commands/witnesses.rs` returns early.

**Proposed fix.** Let it compare its roster's wish with the epoch that its sentries name. It has not been tried.

**Test.** `a_hidden_member_is_not_healthy_while_a_change_waits_for_its_leavers` in `crates/rhizome/tests/processes/pins.rs` is expected to fail.
