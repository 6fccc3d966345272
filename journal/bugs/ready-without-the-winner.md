# A node that refuses the loser at a height is ready without the winner

**Status:** partly fixed. **Found by:** reading the fix for [the new witnesses](heirs-hold-only-a-rival.md).

**How it showed.** Simulated, two producers signed one height, and one block was confirmed. A node whose host had cancelled the other said "ready" with no block there, and never fetched the winner.
A node whose judge had ignored the loser was ready without the winner too. Neither denied the height.

**Cause.** Polls speak only of heights, and a refusal of one block excused its whole height. If the winner's header came first, an inquiry still tried each named block in turn, and stopped waiting when it came to the refused one.

**Fix.** Such a height is awaited like any other, so the node asks the members for their names. It stops waiting only if over half hold refused blocks there. If fewer do, only their own votes are excused, so a member that stores a block later is asked for its name. A winner takes the place of a cancelled header.
The inquiry does not wait until a dead member's last vote has lapsed, or each cancel could make the node unready for a moment.

**Test.** `crates/rhizome-lab/tests/control_plane/worst_cases/cancelled_losers.rs`.

**Cost.** One survey of the witnesses for each block that a node refuses before it has come, if those that hold it keep the polls from agreeing. A host that cancels a loser now gets the winner unasked.

## What the first fix missed

Both showed in simulation.

- **A winner that came late.** Members that held nothing counted towards the excuse. A node that knew both headers and stayed in touch was still ready 5 s after they had confirmed the other block, and so was its follower.
  An excuse that lapses when such a member lists the height would not do: the next majority need not include that member, and it may list the height between its answer and the survey's end.
  A pin also lists heights at which only others have blocks, so its votes look the same once it has the winner. At a disputed height its answer therefore excuses only earlier votes. That costs one survey of the pins for each poll, while the height is among the newest 64 and the pins hold nothing there.
- **A cancel made a far node that goes by its lot unready.** It turned to the witnesses only when its word was 4 s old, and then needed a poll and a survey. It now reads them as soon as a refused block keeps the lot from agreeing.
  The test is `worst_cases::lookouts::a_cancel_makes_no_far_node_unready`, with round trips of 510 ms.

## Open

A node that goes by its pins, and has listed no dispute at the height, still excuses all of it if its pins hold nothing there. It then stays ready without a later winner until that block's header reaches it.
`so_does_a_follower_that_never_hears_the_winners_header` is expected to fail. Asking for each poll there too would follow every cancel that a validator shares with its sentries, and surveys run one at a time, for 0.8 s each.
The cure is probably for a pin's answer to list its own blocks apart from those of its majority.

Not played: a new witness that copies a height excuses all of it if it refuses the block with the most holders, however few those are.
