# X8. A producer whose term is far off erases every plain relay

**Status:** fixed. **Found by:** a tester of the watermark.

**How it showed.** Three terms followed each other, and the chain was at 20. The third producer signed 200 of its own heights, and all five relays lost all 20 confirmed blocks, in 3 of 3 runs on real processes. The fix of [X1](x01-changing-producers-stops-the-chain.md) caused it.

**Cause.** A term was trusted if it began within a horizon of the end of a trusted one, so trust ran through all of them at once.

**Fix.** A term is trusted only once a named height, or a block at an entered one, is within a horizon of it. The disk remembers those blocks.

**Test.** `a_producer_whose_term_is_far_off_erases_no_plain_relay` and `plain_relays_follow_one_term_after_another_and_remember_where_they_were` in `crates/rhizome-lab/tests/control_plane/terms.rs`. On real processes the tester's two cases held in 3 runs of 3.

**Cost.** A plain relay that has missed the whole end of one such term cannot follow into the next, since that looks just like the attack. Give it the position, or take the ended terms out of the roster. That is by reading.
