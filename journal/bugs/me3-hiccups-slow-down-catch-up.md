# ME3. A node with hiccups catches up more slowly, and can get gaps

**Status:** partly fixed. **Found by:** a tester of [CP2](cp2-catch-up-starves-live-blocks.md)'s fix, on real processes.

**How it showed.** A wiped node was stopped for 120 ms in every 600, on a chain of ten blocks a second. It had the newest 64 after 8.6 and 11.1 s, and in a third run got 13 gaps. Before the fix it took 5.3 to 7.4 s, with no gap. At 105 ms each way it got 22 to 25 gaps in three runs, and none before.

**Cause.** Missed blocks give way to live ones, even if they are about to be pruned. On a fast chain there is nearly always a live one, and on a far link each withdrawn request costs a round trip.
The rules for starved nodes made that worse, but the cause is older. Simulated, with those rules off, the node still had 26 gaps for 50. With no hiccup at all and blocks of 1 MB, it had 82.

**Fix.** Where live blocks are under 1 s apart, a starved node's block that is about to be pruned does not give way to them. It does while one has taken over 1 s, or a block is sought by hash. Windows under 64 are left as they were.

**What failed,** simulated, with blocks of 400 kB at 105 ms. With no change there were 50 gaps, and with the fix there are none.

| Change | Gaps | Also |
|---|--:|---|
| Only live blocks that still lack pieces are urgent at a starved node | 42 | |
| A starved node has the usual windows | 37 | |
| Requests are repeated at once until the holder sends | 33 | With the fix, CP3's node lost new blocks on three seeds of five. |
| A node with 200 ms of calm between its stalls is not starved | 3 | CP4's node lost new blocks on one seed of two. At 500 kB there were 30 gaps. |
| The fix without the limit of 1 s | 0 | Together with the repeats above, CP3's and CP4's nodes lost new blocks on two seeds of ten. |

Before that, on real processes, the fetcher's rules off left 21 gaps of 24, and 1 with the repeats restored too. Applying the rules only once stalls take a quarter of the time left 0, 11 and 22.

**Test.** `a_far_node_that_is_stopped_for_a_fifth_of_the_time_catches_up_with_a_fast_chain` in `crates/rhizome-lab/tests/simulator/crowding.rs`.
On real processes, on a machine whose cores were full, its faults with blocks of 9 bytes to 1.2 MB gave 15, 31, 0 and 0 gaps before the fix. Three runs had none with a build that applied it to all nodes, starved or not. So had two with the fix as it is, but beside them the earlier build had none either. So real processes neither confirm nor refute it.

**Cost.** Simulated, CP4's node has about 60 gaps for 52, and as many as before among the newest 64.

**Still open.** A node with hiccups still counts as starved, and catches up more slowly for it. A holder forgets the request that made it read a block from its disk, so that block waits for a repeat, which such a node puts off by 200 ms.
Simulated, a node that is stopped for half of the time had 17 gaps with blocks of 400 kB in that build, and 88 before.

A far node that is not starved had its 82 gaps until [blocks were kept by time](../retention-by-time.md). `a_far_node_catches_up_with_a_fast_chain_that_takes_a_quarter_of_its_line` now passes. With the fix above at all nodes it had none either.
But then the watermark in `the_slowest_witness_is_heard_while_a_fast_chain_goes_on` still waited at the end of the run. We did not trace that, and a starved node may meet it.
