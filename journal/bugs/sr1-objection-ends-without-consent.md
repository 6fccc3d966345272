# SR1. A start's objection ends without consent

**Status:** fixed. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** Five of seven nodes confirmed six blocks. All restarted without one producer's entry, and were ready within 5 s. The other two reported that producer's blocks as gaps. Real processes.

**Cause.** [The objection](b5-start-disowns-confirmed-blocks.md) ended once so many witnesses lacked a block that no quorum had it. Those were the wrong roster's six witnesses, and not the seven that had confirmed it.

**Fix.** A node that objects wishes for no handover. The witnesses that confirmed the blocks therefore stay in office until a quorum of them have consented or lack the blocks.
Deleting the rule about blocks that no quorum has did not help: the new witnesses closed the heights, which counts as consent.

**Test.** `witnesses_that_a_disowning_roster_has_chosen_*` in `crates/rhizome/tests/processes/disowning.rs`.

**Cost.** While a third of the witnesses object, there is no handover.
