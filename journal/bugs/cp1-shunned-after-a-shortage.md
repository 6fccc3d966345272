# CP1. Seconds without enough CPU shut a member out for three minutes

**Status:** fixed. **Found by:** the outside tester of nodes that are short of CPU, on real processes.

**How it showed.** Among 14 members, at ten blocks a second, one had spells of 5 s beside 50 to 200 busy loops. All twelve neighbours dropped it as "of no use". It was ready again after 168 s, with 1,528 confirmed blocks as gaps.
The simulator shows the same with `starve` at 0.01 to 0.02 cores. With blocks of 8 MiB, the starved node there also takes itself for eclipsed, and shuns a neighbour.

**Cause.** A block's conduct is judged after 1.25 s, and a link lasts through 1.5 s of lag. A node whose socket backs up passes through that span for all its neighbours at once, and looks deaf or greedy.
Two such blocks ended the link, however close together. A starved judge sees its neighbours in the same way.

**Fix.**

- Neither offence counts for a block during which the link *lagged*: its newest echo was 500 ms older than the path explains, or queues added 150 ms to its round trip. That covers both ends, and a bloated buffer between them.
- Unanswered headers within 1.5 s are one offence.
- A node whose own timers are late replaces nobody for its lack of blocks.

A peer can feign lag. It gains nothing new, since a neighbour that was silent at the moment of judgement has always been spared, and it is still served last and on a ration.
Withholders are left by the ledger, which has not changed.

**What failed,** simulated, with one starved node. The age of the echo alone still let one neighbour drop the node at 0.025 cores, for two blocks 100 ms apart. So did the round trip beside it. That led to the second rule.
`Congestion::is_starved` alone missed the false eclipse, since it takes a stall of over 200 ms for a pause. We did not shorten the first shunning, which [gluttons need](../matching.md).

**Test.** `a_spell_of_too_little_cpu_gets_no_node_replaced` in `crates/rhizome-lab/tests/simulator/crowding.rs`. The three rules have `a_peer_is_not_deaf_to_a_block_during_which_its_link_lagged`,
`the_headers_that_one_hitch_leaves_unanswered_are_one_offence` and `a_node_that_is_short_of_cpu_blames_no_neighbour_for_its_lack_of_blocks`.
Simulated, the first test's scenario held on 20 fresh seeds of 20, with nobody replaced.

**Cost.** A glutton behind a queue of over 150 ms keeps its links. On a fast chain, a deaf neighbour stays up to 1.5 s longer. A node that is always short of CPU does not escape an eclipse by itself.
A relay that was late during its shortage still has that debt, so for half a minute or more it is served as before, but is nobody's parent.
