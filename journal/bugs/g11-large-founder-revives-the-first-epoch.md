# G11 = LD1. A founder that once had a quorum's stake revives the first epoch

**Status:** fixed. **Found by:** the outside tester of confirmations and handovers, and the outside tester of the leads, on real processes.

**How it showed.** Its 70 % had been cut to a seventh. With an empty disk and its old roster it took office in epoch 0, in reach of all. In a partition it then denied a confirmed block, and got a second 201.

**Cause.** A `genesis` line let any quorum of empty founders take office.

**Fix.** [Empty disks begin a chain only without such a line, or under an open one](../custody.md#ended-epochs), and not if a third of those who answer, by heads, have gone on.

**Test.** `a_founder_that_once_was_a_quorum_does_not_revive_the_first_epoch_from_an_empty_or_old_disk` and `with_a_genesis_a_quorum_of_empty_founders_confirms_nothing_until_a_refounding` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** If a quorum of the founders lose their disks at once under a closed line, the network needs a refounding, as it does in any later epoch. Two of three are such a quorum, which a tester found missing from the manual.
