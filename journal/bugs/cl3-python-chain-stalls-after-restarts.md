# CL3. The Python chain stalls after its validators restart

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** One of four validators was down while two others restarted. It returned, and the heights stayed at 9, 12, 12 and 12. Real processes, 3 runs of 3.

**Cause.** A validator that is behind learns only from a quorum's votes, and one that had restarted did not repeat its last.

**Fix.** A validator starts by voting for the last block in its log.

**Test.** `a_validator_that_is_behind_catches_up_although_the_others_have_restarted` in `crates/rhizome/tests/processes/chain.rs`.

**Cost.** None.
