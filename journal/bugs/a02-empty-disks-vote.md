# A2. Nodes with empty disks vote at once

**Status:** fixed. **Found by:** outside review.

**How it showed.** One node missed a block, and the others crashed. Those that came back first had empty disks, and the sound node then said ready, and 404 for the confirmed block. One lost disk of three was enough.

**Cause.** A poll counted every answer. A node that had just started only refrained from counting itself.

**Fix.** An empty disk holds no office in [an epoch](../epochs.md), and takes one only by the word of sound disks that meet every quorum. An old disk cannot be told from a restart, so a node that has caught up counts only witnesses that have too.

**Test.** `an_empty_disk_counts_in_no_quorum_*`, `nor_does_it_by_asking_*` and `an_old_disk_does_not_vote_*` in `crates/rhizome-lab/tests/control_plane/epochs.rs`.

**Cost.** When most witnesses restart, the others are unready until those have caught up. A quorum of empty disks still look like founders.
