# CO9. One early block lets a liar close a million coming heights

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** The next term's producer had published its first height. In a handover a liar said that it had pruned all below, and the present term's blocks got 409.

**Cause.** All heights up to the newest delivered block passed for past ones, which need no attestation.

**Fix.** Only those up to the newest block that the chain has reached do. A node also takes no block of a far term now, so the script stops in its set-up.

**Test.** `an_early_block_of_the_next_term_lets_no_liar_close_the_present_one` in `crates/rhizome-lab/tests/control_plane/worst_cases/coming_heights.rs`.

**Cost.** None.
