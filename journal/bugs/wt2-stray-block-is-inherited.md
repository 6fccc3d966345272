# WT2 = WT4. A block that only its producer has passes for a confirmed one

**Status:** fixed. **Found by:** a tester of the fixes to the witnesses, on real processes.

**How it showed.** Judges had put a header off, or refused it. After a restart or a handover all nodes were unready, or the true leader got 409 at that height.

**Cause.** The fix of [G3](g3-handover-leaves-blocks-behind.md). A witness inherited the block as soon as its first sources left room for doubt, and then counted as a holder itself.

**Fix.** A returning witness owes no block that under a third hold, unless it has a third itself. Nor does it owe one that so many witnesses in office lack that it had no quorum.
It decides that, and in a handover fetches such a block, only once all have answered, or after a second.
The first version weighed the holders against those that lacked the block, and did not wait. A second tester broke it with stakes of 100 and 101 (RT2, RT3, RT5, RT6), and with a slow holder (RT1).

**Test.** `a_restart_spreads_no_block_that_only_its_producer_has` and `nor_does_a_handover_whose_last_source_is_slow` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** If one of four is away throughout a handover, such a block may have been confirmed, and is still inherited. While one of four is away, it also keeps a node whose judge puts it off from being ready.
A restored witness can take office without a block that only one other has, if a further witness is away too. It then gets the block by catch-up.
