# OP8. A hidden member's status is healthy during a stalled change

**Status:** fixed. **Found by:** an outside tester of the operator's tools.

**How it showed.** A hidden member that does not produce had the new roster. It said "ready and healthy" while both leavers were still witnesses, so by the guide they would have been stopped. Real processes.

**Cause.** It follows no epoch, so `problems` in `commands/witnesses.rs` returns early.

**Fix.** A poll's answer says whether the sender's wish is in office. A node with no epoch is not healthy until a pin says so of the node's own roster's wish.

**Test.** `a_hidden_member_is_not_healthy_while_a_change_waits_for_its_leavers` in `crates/rhizome/tests/processes/pins.rs`.

**Cost.** One bit. A node whose pins follow no epoch either cannot tell.
