# Z4. A disowned block still uses up the heights that it skipped

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** The chain was at 10, and the sole producer's key signed one block at 1,000,000, which needs no `?leap=true`. After `--disown`, the new producer got 409 at 11, 12, 5,000 and 999,999. A refounding did not help. Real processes.

**Cause.** Witnesses promised a skip of up to 2^20 heights at once, and no roster can take a promise back.

**Fix.** A step far beyond the chain's usual one is [on probation](../leaps.md), and nobody promises its skip meanwhile.

**Test.** `a_new_key_may_use_the_heights_that_a_disowned_block_skipped` and `a_restart_of_all_witnesses_ends_no_probation` in `crates/rhizome-lab/tests/control_plane/leaps.rs`,
and `a_new_key_gets_the_heights_back_*` in `crates/rhizome/tests/processes/membership.rs`.

**Cost.** See [the design](../leaps.md#cost). A skip that is no leap is still promised at once, so each block of a stolen key can use up 64 heights, or 16 of the chain's usual steps.
