# OP2. A founder that is restored from an early backup confirms alone

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** A network had grown from one member to 13. The founder started from a backup of epoch 0, beside three later witnesses. It denied a confirmed block, and got a second 201.

**Cause.** It was a quorum in the epoch of its record, and three of 13 were too few to lead it on.

**Fix.** After a start, [a witness with a third of the weight listens to the others](../custody.md#every-start), and stays out of office if most that answer are in a later epoch.

**Test.** `a_sole_founder_with_an_early_backup_confirms_nothing_beside_a_few_later_witnesses` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** Liars that are most of the members by heads can keep such a witness out of office. If it reaches nobody, it still cannot tell its backup from a restart.
