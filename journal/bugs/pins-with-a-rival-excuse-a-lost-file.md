# Pins that hold a rival make a node ready without its lost file

**Status:** fixed. **Found by:** the wide history 200168, once other changes had shifted its timing. Simulated.

**How it showed.** A hidden member had lost the file of a confirmed block. Two of its three pins had delivered that height's loser. It said "ready", and answered `fetching` at that height.

**Cause.** A node does not wait at a height where most of those it asks name another block than the one that it has delivered. Witnesses show thereby that its own is a loser. Pins show nothing, since each names what it has delivered.

**Fix.** A node that goes by its pins keeps seeking the block that it has delivered.

**Test.** `crates/rhizome-lab/tests/control_plane/lost_files.rs`.

**Cost.** If such a node loses the file of a loser that nobody else has, it is unready until that height has left its newest 64.
