# LD4. A handover copies no block that the old witnesses do not list

**Status:** fixed. **Found by:** the outside tester of the leads, on real processes.

**How it showed.** The old witnesses could not read their files, or their horizon had fallen. The new ones took office without most of 40 confirmed blocks, or without any.

**Cause.** A witness named a block as held only if it was readable and within its horizon.

**Fix.** [A poll lists what the log has](../custody.md#stored-and-waived), and so does a survey of names. The handover waits until the blocks can be read.

**Test.** The wide roster mixes, with failing reads and changes of the horizon, and the tests of [SD2](sd2-failed-reads-make-a-node-ready.md) and [G4](g4-ready-after-the-horizon-falls.md).

**Cost.** See [the design](../custody.md#cost).
