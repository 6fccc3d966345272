# UP9. On the way back from the host's finality, `refound` can write a line that the others refuse

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** The network had been refounded before, and the node that was asked had had a new disk since the switch. The line got an epoch that was used up. That node took it, and the other four refused it, with the advice to run `refound`.

**Cause.** `rhizome roster refound` takes "no epoch" for epoch 0, and the old line had been deleted.

**Cure to try.** Fail or warn at a node that knows no epoch, and name the epoch that is needed in the refusal. A network that has never had witnesses must still get its first line.

**Test.** `refound_at_a_node_that_knows_no_epoch_fails_or_writes_a_line_that_all_take` in `crates/rhizome/tests/processes/roster_doors.rs`, an expected failure.
