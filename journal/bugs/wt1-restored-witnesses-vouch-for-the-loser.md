# WT1. Backups that are restored one by one give a height two confirmed blocks

**Status:** partly fixed. **Found by:** a tester of the fixes to the witnesses, on real processes.

**How it showed.** Two of four witnesses were restored in turn, the second once the first was healthy. Each heard a disputed height's loser first. The loser, which had had a 409, then got 200.

**Cause.** A returning witness closes no height. It inherited the winner, delivered the loser, vouched for that, and named only that to the next one.

**Fix.** A witness that has inherited a likelier rival of its delivered block gives no receipt there, and names both.

**Test.** `a_restored_witness_that_delivers_the_loser_does_not_vouch_for_it` in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** None.

**Still open (RT1).** If each restored witness is also cut off from the winner's producer for over a second, it takes the winner for [a stray](wt2-stray-block-is-inherited.md). Both blocks then get a 200, and the winner is lost if its producer's disk goes too.
Two old disks of four are beyond the bound on faults, but the manual's steps allow them. `nor_does_one_that_is_cut_off_from_the_winners_producer_for_longer` is expected to fail.
Left to try: no block is a stray at a disputed height where the disk had no delivery. Inherited copies must then not count as holders.
