# A node is ready without a lost file if its reads fail just then

**Status:** fixed. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation, and an outside tester of 0.6.0 on real nodes.

**How it showed.** A real node lost the files of 40 of its newest blocks while nothing in their folder could be opened for 5 s. It was ready without them for up to 8 s. In seed 224,798 a simulated witness was ready 5 s after such a loss.

**Cause.** A listing of the folder that failed counted as "nothing has vanished". The first guess, that failed reads of single files hide the loss, did not show on real nodes: those make a node unready within 3 s.

**Fix.** A failed listing makes the node unready, until a later one has succeeded and the files that it misses have been checked. Taking every file for lost was the other choice, but one passing error would then have the whole window fetched again. The control plane has a store of its own, whose listing never fails, so this fix does not touch that seed.

**Test.** `crates/rhizome-node/tests/disk_faults/listings.rs`.

**Cost.** One failed listing makes a node unready for 3 s, also if no file is lost.
