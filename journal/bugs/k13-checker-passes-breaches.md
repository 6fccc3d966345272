# K13. The checker's excuses passed real breaches

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Eight planted breaches passed, and five more holes were found by reading.

**Cause.** Each excuse was wider than its reason. Most took one fault anywhere, or one figure for the whole run, to excuse every node and block.

**Fix.** Each excuse now covers only whom it touches. [The lab's page](../../docs/testing.md#how-a-run-is-judged) has the rules.

| What passed | Now |
|---|---|
| A 13th peer that had always had 199 Mbit/s | An outage needs a rate that has fallen. |
| A 13th peer, or any late block, if one link anywhere lost over 30 % | A `confined` record says whose links are bad. |
| Any number of peers after any partition | It must part the node from a peer. |
| Any number of hostile peers | They count until they are cut off or their link dies. |
| A lost confirmed block, if any node was down at the end | That node must have been able to hide a copy. |
| A polluter that is never cut off, under bursts | Arrivals are counted by their mean, with the variance of bursts. |
| Every late block, `lean` and `catch-up`, if one block was early | The load is judged around each block and each recovery. |
| An error for ever after a damaged disk | It is excused until a holder has been in reach for 60 s. |
| A backlog with any fault | Faults must strike a producer or over a third of the nodes. |
| A starved mesh that never says `busy` | It must refuse once a block has waited 6 s. |
| A whole core at every node, if one was hostile | Only at nodes that an attacker dealt with. |
| A false 404 after a resume or a heal | It is judged as after a start. |
| A mesh that is short of cores, and leaves them idle or wastes them | A `cores` record gives each node's share, and `stable` asks for 80 % of what that can carry. |

**Test.** Each row has a planted breach in `crates/rhizome-lab/tests/checker`.

**Cost.** Records have two new kinds, which older checkers refuse. Judging the cores found [another bug](starved-mesh-never-says-busy.md).

**Still open.** `on-time` has the 6 s of grace of `recovers` after a line returns to the envelope, and the promise has none. The checker now judges each run without the grace too, and
the report warns of a breach that only the grace excuses. But the run still passes, so `a_block_that_is_published_on_healed_lines_is_owed_on_time_at_once` is expected to fail.
Without the grace, [known](n05-block-after-a-change-of-lines-is-late.md) [bugs](k07-backlog-after-a-pause-is-late.md) would fail a fault test that passes: simulated, the first run of
`blocks_that_were_signed_during_an_outage_go_down_the_trees_afterwards` then has a p99 of 2,012 ms, and `the_blocks_after_an_outage_are_on_time_without_any_grace` beside it is expected to fail. Delete `excuse_aftermath` once those are fixed.

What a block costs a CPU is taken from the run itself, up to the footprint's 500 ms. A block that most nodes lack when a run with a standing limit on cores ends is not judged by `stable`. And waste below that figure still passes `stable`; a simulated node needs about 180 ms.
