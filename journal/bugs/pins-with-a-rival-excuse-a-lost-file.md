# Pins that hold a rival make a node ready without its lost file

**Status:** partly fixed. **Found by:** the wide history 200168, once other changes had shifted its timing. Simulated.

**How it showed.** A hidden member had lost the file of a confirmed block. Two of its three pins had delivered that height's loser. It said "ready", and answered `fetching` at that height.

**Cause.** A node does not wait at a height where most of those it asks name another block than the one that it has delivered. Witnesses show thereby that its own is a loser. Pins show nothing, since each names what it has delivered.

**Fix.** A node that goes by its pins keeps seeking the block that it has delivered, once any pin has named it.
The first form of the fix sought it whatever the pins said, and so waited for a loser that nobody had. `stalls.rs` caught that.

**Test.** `crates/rhizome-lab/tests/control_plane/lost_files.rs`.

**Still open,** with no test. If every pin that answers from the start has the loser, the node searches once and then gives way, as in 0.6.0. That looks the same as having lost a loser's only copy.

**Cost.** A pin that names the lost block and never serves it keeps the node unready until that height has left its newest 64.
