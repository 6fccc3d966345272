# DN3. A restored producer skips delivered blocks in silence

**Status:** fixed. **Found by:** a tester of the fixes to searches and messages, on real processes.

**How it showed.** One node had delivered three unconfirmed blocks. The producer went on above them from a backup. The other nodes reported neither those blocks nor a gap.

**Cause.** The fix of [B17](b17-skip-across-a-restart-is-a-gap.md) took a backup for the disk on which the last process had stopped.

**Fix.** That fix is undone.

**Test.** `a_restored_producer_skips_no_delivered_block_in_silence` in `crates/rhizome-lab/tests/control_plane/skip_proofs.rs`.

**Cost.** B17 is open again.
