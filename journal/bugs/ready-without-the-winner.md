# A node that refuses the loser at a height is ready without the winner

**Status:** fixed. **Found by:** reading the fix for [the new witnesses](heirs-hold-only-a-rival.md).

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
  A pin also lists heights at which only others have blocks, so its votes look the same once it has the winner. Its answer therefore excuses only earlier votes.
- **A cancel made a far node that goes by its lot unready.** It turned to the witnesses only when its word was 4 s old, and then needed a poll and a survey. It now reads them as soon as a refused block keeps the lot from agreeing.
  The test is `worst_cases::drawn_seats::a_cancel_makes_no_far_node_unready`, with round trips of 510 ms.

## What the second fix missed

Each of these showed in simulation, and has a test in the same file.

- **A follower that never heard the winner's header** excused the whole height once its pins held nothing there. It now surveys each pin after each vote (`rechecks.rs`). One survey covers all such heights among the newest 64, and ends when that pin has answered.
  It costs one to three requests for each pin and vote. A pin that holds the refused block is asked only once. Listing a pin's own blocks apart in its answer would save that round trip, but changes the wire, and a pin with a block must still name it.
- **Many cancels made a follower unready,** with each third block cancelled by it and its pins. Surveys ran one at a time, for 0.8 s and about ten heights each. The new ones wait for nothing but their answers.
- **One pin held the loser, and the other got the winner.** The first was half of the pins, which excused the height. Any pin that names another block now sets off an inquiry.
- **A new witness** excused a whole height if it refused the block with the most holders, even one, and stayed ready without a later winner. Its copy now passes over only those sources that hold a refused block, and excuses nothing.

Found by reading: an excuse covered a pin's votes as of any time before the survey began. A vote can come later and be as of such a time, so it now covers only those that had come.

## What the third fix missed

A node that goes by its pins learnt names only from what they held. If it refused the loser, and half of its pins had stored that loser or refused the winner, their votes made it ready without the winner.

A pin now asks those whom it goes by, and passes on the blocks that may have been confirmed ([tallies](../tallies.md)). Its vote counts only as of its latest tally that names no block of use. This replaces the survey of each pin.
The tests are `a_follower_gets_the_winner_although_its_only_pin_holds_the_loser` and those after it.

## A fault of the fix

A vote is excused only if its member names the refused block, and a producer named its own only once that was delivered. So a relay that needed a slow producer's vote was unready after a cancel,
which `consensus::a_cancelled_block_stops_coming` showed. The producer now names such a block to a request that ends at its height. Excusing only its earlier votes, with no name, did not pass that test.
