# T21. After an upgrade, the last block that 0.2.0 confirmed can be denied or confirmed twice

**Status:** fixed. **Found by:** testers of the promises and of the operator's tools.

**How it showed.** Eight nodes of 0.2.0 were stopped while blocks came, so the last one was on three disks. The other five started first, and said ready and 404, in 7 runs of 7. If the producer then started empty, other bytes got a 201, in 4 of 4.

**Cause.** Polls and witnesses rely on a confirmed block being on a quorum. A 201 of 0.2.0 meant three disks.

**Fix.** None is possible within the promises. To the others, three holders that are down look just like three members that are down and hold nothing. So no node could be ready, and no empty producer sign, while any three members are down or silent, and 60 of 3,000 may be hostile.

**Test.** `a_majority_denies_no_block_that_only_three_disks_have` in `crates/rhizome-lab/tests/control_plane/polls.rs` is expected to fail. `audit/run.py legacy` shows it with the real old release.

**Cost.** None.

**What stayed open in 0.3.0.** All of it. Stop publishing, and wait until every node has the last block, before you stop 0.2.0.

**The cure.** It was argued impossible, and is not: with [epochs](../epochs.md) a migrated witness copies from all public members but one before its first office. `a_majority_denies_no_block_that_only_three_disks_have` passes, with disks that are marked as migrated.
