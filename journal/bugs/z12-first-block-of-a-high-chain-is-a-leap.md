# Z12. The first block of a chain that begins above 2^20 is a leap

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** With `first_height = 20000000`, that very height got 422 `leap`. Real processes.

**Cause.** `step_from` ignored `first_height`.

**Fix.** It begins at the height below that.

**Test.** `the_first_height_of_a_chain_is_no_leap` in `crates/rhizome-lab/tests/control_plane/signing.rs`.

**Cost.** None.
