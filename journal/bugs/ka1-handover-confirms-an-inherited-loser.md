# KA1. A restart and a handover confirm a second block

**Status:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** After a dispute, a witness restarted with its own disk while another holder of the winner was down. After the next handover both blocks got 200.

**Cause.** The fix of [WT1](wt1-restored-witnesses-vouch-for-the-loser.md). The witness inherited the loser and named it first, and new witnesses heeded only each source's first name.

**Fix.** A source that names several blocks objects to all of them.

**Test.** `a_handover_confirms_no_loser_that_a_restarted_witness_has_inherited` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** Such a height is shut.
