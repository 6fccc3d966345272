# WT1. Backups that are restored one by one give a height two confirmed blocks

**Status:** fixed. **Found by:** a tester of the fixes to the witnesses, on real processes.

**How it showed.** Two of four witnesses were restored in turn, the second once the first was healthy. Each heard a disputed height's loser first. The loser, which had had a 409, then got 200.

**Cause.** A returning witness closes no height. It inherited the winner, delivered the loser, vouched for that, and named only that to the next one.

**Fix.** A witness that has inherited any rival of its delivered block gives no receipt there, and names both.

A second tester cut each restored witness off from the winner's producer for over a second (RT1). The witness then took the winner for [a stray](wt2-stray-block-is-inherited.md), for good.
It now only [puts such a block off](../custody.md#what-a-return-leaves-in-doubt), and is not healthy until further witnesses have settled it.

**Test.** `a_restored_witness_that_delivers_the_loser_does_not_vouch_for_it` and the next in `crates/rhizome-lab/tests/control_plane/returns.rs`.

**Cost.** A witness goes on surveying, every 10 s, while such a block is in doubt.
