# A node that refuses the loser at a height is ready without the winner

**Status:** fixed. **Found by:** reading the fix for [the new witnesses](heirs-hold-only-a-rival.md).

**How it showed.** Simulated, two producers signed one height, and one block was confirmed. A node whose host had cancelled the other said "ready" with no block there, and never fetched the winner.
A node whose judge had ignored the loser was ready without the winner too. Neither denied the height.

**Cause.** Polls speak only of heights, and a refusal of one block excused its whole height. If the winner's header came first, an inquiry still tried each named block in turn, and stopped waiting when it came to the refused one.

**Fix.** Such a height is awaited like any other, so the node asks the members for their names. It stops waiting only if over half hold no block there but refused ones. A winner takes the place of a cancelled header.
The inquiry does not wait until a dead member's last vote has lapsed, or each cancel could make the node unready for a moment.

**Test.** `crates/rhizome-lab/tests/control_plane/worst_cases/cancelled_losers.rs`.

**Cost.** One survey of the witnesses for each block that a node refuses before it has come, if those that hold it keep the polls from agreeing. A host that cancels a loser now gets the winner unasked.

**Limit.** The members are asked again only if the node falls out of date, or hears of the height's first rival. So a node that stays in touch does not wait for a rival that it knew of already, if none of the members asked had stored that by then. This has not been played.
