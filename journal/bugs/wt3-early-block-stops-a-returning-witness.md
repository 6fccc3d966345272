# WT3. A block beyond the horizon keeps a restarted witness out of office

**Status:** fixed. **Found by:** a tester of the fixes to the witnesses, on real processes.

**How it showed.** A producer had signed a far height and restarted. Later one of four was down and another restarted. No block got a 201 until the fourth was back.

**Cause.** The fix of [RC3](rc3-restored-witness-votes-at-once.md). The witness owed that block, but might not fetch it on so few members' word.

**Fix.** A returning witness does not wait for such a block. A handover waits 45 s, and closes the height. The first version waited that long twice (RT8).

**Test.** `a_block_beyond_the_horizon_keeps_no_witness_out_of_office` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** New witnesses whose horizon is below a confirmed block can leave it behind, if only one source names it and another is away for those 45 s.
