# CO1. A liar closes 2^50 coming heights

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** One honest witness was down during a handover, and a liar with 1 % said that it had closed 65 scattered heights. The chain could not go on, even after a refounding.

**Cause.** The 65 were counted against the bound of 256. Only then were they joined into the 64 runs that a record has room for.

**Fix.** They are counted after joining. Runs are joined far from the next height first.

**Test.** `a_liar_that_names_a_few_scattered_heights_closes_none_between_them` in `crates/rhizome-lab/tests/control_plane/worst_cases/coming_heights.rs`.

**Cost.** Such a handover waits for the honest witness.
