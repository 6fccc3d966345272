# SR3. A restart deletes an accepted block without consent

**Status:** fixed. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** Only its producer had an accepted block. All restarted with a lower `max_block_size`, and a window later no node had it. Real processes.

**Cause.** The objection ended at once, since no quorum had the block, and a disowned block has no guard.

**Fix.** A start marks as abandoned its own unconfirmed blocks that the roster disowns without consent. The chain goes on, and the producer serves them by hash.

**Test.** `an_accepted_block_that_a_start_disowns_outlasts_its_pruning` in `crates/rhizome/tests/processes/disowning.rs`.

**Cost.** Such a start fails if it cannot write the marks. They stay if the roster is then corrected. Other nodes cannot fetch a block above their `max_block_size`, and may answer 404 for it.
