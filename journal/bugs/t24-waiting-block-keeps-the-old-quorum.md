# T24. A block that waits for receipts across a reload keeps the old quorum

**Status:** fixed. **Found by:** a tester of the fix of [T15](t15-old-roster-makes-a-minority-enough.md).

**How it showed.** A list of three witnesses grew to seven while a `PUT` waited on an island. It got a 201 on two of them, and another producer got one for other bytes. Where the quorum shrank, the `PUT` could never succeed. Real processes, 3 runs of 3 each.

**Cause.** A wait fixed its quorum and jurors when it began, but counted the receipts of today's witnesses.

**Fix.** A reload gives every wait its quorum and jurors anew. A tester showed that a first form gave a deposed producer a quorum of none, and another that a term which was cut short did not count. So a node confirms no block at a height that it may no longer sign.

**Test.** `a_block_that_waits_across_a_reload_needs_the_quorum_in_office` and `a_producer_that_loses_its_place_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`, and `growth_during_a_put` in `audit/lists.py`.

**Cost.** None.
