# K1 = C14. Two false receipts lose a confirmed block

**Status:** fixed. **Found by:** outside review.

**How it showed.** Two hostile neighbours sent receipts on seeing the header. The producer said 201 and lost its disk, and no node ever had the block. Among four nodes one sufficed.

**Cause.** A 201 rested on any two neighbours, and an attacker could choose to be those.

**Fix.** It rests on a quorum of witnesses, which the attacker cannot choose ([P1](p01-two-confirmations-at-one-height.md)). Losing a block now takes 8 liars of 11, or 40 of 64. Among two or three nodes one still suffices, since there is no other to ask.

**Test.** `two_hostile_receipts_do_not_confirm_a_block_that_has_not_left` in `crates/rhizome-lab/tests/control_plane/receipts.rs`.

**Cost.** See [P1](p01-two-confirmations-at-one-height.md).
