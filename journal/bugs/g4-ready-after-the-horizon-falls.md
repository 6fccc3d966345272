# G4 = LD8. A node is ready without confirmed blocks once the witnesses' horizon has fallen

**Status:** fixed. **Found by:** the outside tester of confirmations and handovers, and the outside tester of the leads, on real processes.

**How it showed.** The roster got `positions = "given"` or a lower `horizon`, or lost its `clock`. A node that had been down was then ready with a third of the confirmed blocks.

**Cause.** A poll left out delivered blocks beyond the present horizon. That rule was meant for blocks that the node had signed ahead of the chain.

**Fix.** [A poll lists what the log has](../custody.md#stored-and-waived). Only a block that the node itself signed beyond its horizon is left out, until it is confirmed or reached.

**Test.** `nor_do_witnesses_whose_horizon_has_fallen` in `crates/rhizome-lab/tests/control_plane/waivers.rs`.

**Cost.** Such a node stays unready until it is given the position.
