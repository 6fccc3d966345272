# HF9. A returning validator refuses the roster in force for good

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** Under the host's finality, a validator was down while its three fellows were replaced, and their entries were deleted after their blocks were pruned. Its host's `PUT /v1/roster` got 422 `disowning` for all of 60 s. With one leaver it got that for the first 2 s, which a client takes for final. By reading, `?disown=true` gets it out.

**Cause.** `Polls::given_up` needs a third of the old roster's sample, which is gone. Under witnesses the epochs lead to the new ones.

**Cure to try.** At a node that has not caught up, take the roster and defend the blocks, as a start does. Answer 503 while it cannot tell. See [the one rule for rosters](up7-reload-takes-a-roster-that-stops-the-next-start.md).

**Test.** `a_validator_that_returns_after_all_its_fellows_have_left_takes_the_roster_in_force` in `crates/rhizome-lab/tests/control_plane/host_finality.rs`, an expected failure. Its newcomers produce nothing, since the refusal does not depend on that.
