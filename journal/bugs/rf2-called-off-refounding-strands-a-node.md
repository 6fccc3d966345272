# RF2. A node that has loaded a refounding which is then called off is never ready again

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** One of five nodes loaded a refounded roster. The absent witnesses came back, and it loaded the old roster again. It stayed in epoch 1,000,000 through a handover and a restart.

**Cause.** A node moved to a line's epoch at once and alone, and an epoch's number never falls.

**Fix.** A node with a record stops serving at once, but keeps that record until a quorum of the new witnesses have left their old epochs too, or a third have moved. No refounding could begin sooner anyway.
Our first version let an empty disk move at once. A second tester showed that it was stranded so, and that newcomers with a third of the new stake drew a sound witness after them. So an empty disk waits too, while the line is open.

**Tests.** `a_witness_that_has_loaded_a_refounding_alone_returns_when_that_is_called_off` and the test after it, in `crates/rhizome-lab/tests/control_plane/refoundings.rs`.

**Cost.** A refounding takes one more roll call. Once a quorum have loaded it, it cannot be called off.
