# RE3. A member without a seat says "healthy" while there is no quorum

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** Seats were drawn, and five of twelve witnesses were killed. For 24 to 27 s a member without a seat said "ready and healthy" and "12 of 12 witnesses up". Once they were back, it named them as absent for 28 s more. "Ready" itself stayed true. The witnesses' metrics and alerts read the same status.

**Cause.** Such a node goes by vouchers, and asks the witnesses only every 30 s. Vouchers never reach the `Roll`, whose posts count however old they are.

**Cure to try.** Let a seat's vouchers count as its presence in the status. Calling the roll for a seat whose vouchers have stopped or come back would do too, but then thousands of nodes call a witness just as it returns. Either changes the mesh's traffic or its word, and needs measuring at full size.

**Test.** `a_member_without_a_seat_says_within_12_s_that_the_quorum_is_gone` in `crates/rhizome-lab/tests/control_plane/vouchers.rs`, an expected failure.
