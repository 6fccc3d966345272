# S11. A bad sector in one copy of the log, or in one block's inode, stops the start

**Status:** fixed. **Found by:** outside review.

**How it showed.** With EIO from either copy of the log, or from the inode of one block, the node exited at every start.

**Cause.** Any error in reading a copy or in listing the blocks ended the start.

**Fix.** An unreadable inode is a lost block. A copy that cannot be read is done without and written afresh, if the other is whole and is known to have every record. The log always has. The mirror has after a clean stop, which `deliveries.stopped` notes. After a crash, the node reads just the slots of the log from the mirror's last one on. If those very sectors are bad it still refuses to start, because going on could repeat a delivery or a signature, and [the manual](../../docs/operating.md#the-data-directory) gives the cure. [B57](b57-bad-sector-needs-an-operator.md) has since replaced the rules for the mirror, and their tests.

**Test.** `a_bad_sector_in_either_copy_of_the_log_changes_nothing` and `after_a_power_loss_a_bad_sector_in_either_copy_*` in `crates/rhizome-store/src/tests/damage.rs`. The story `one_log_cannot_be_read` of `audit/power_cases.py` held in 3 of 3 runs on real processes.

**Cost.** Two more syncs at a clean stop.
