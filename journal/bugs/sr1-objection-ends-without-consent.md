# SR1. A start's objection ends without consent

**Status:** open. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** Five of seven nodes confirmed six blocks. All restarted without one producer's entry, and were ready within 5 s. The other two reported that producer's blocks as gaps. Real processes.

**Cause.** [The objection](b5-start-disowns-confirmed-blocks.md) ended once so many witnesses lacked a block that no quorum had it. Those were the wrong roster's six witnesses, and not the seven that had confirmed it.

**Tried.** With that rule deleted, the objection still ended, 2 s after the handover. By reading, the two new witnesses close the heights whose blocks they cannot take, and `Polls::given_up` counts a closed height as consent. The deletion was undone, since alone it only costs availability.

**Left to try.** A node that objects takes no part in a handover.

**Test.** `witnesses_that_a_disowning_roster_has_chosen_*` in `crates/rhizome/tests/processes/disowning.rs`, which is expected to fail.

**Until then.** Run `rhizome config check` before a restart with a new roster. It refuses this one.
