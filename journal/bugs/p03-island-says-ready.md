# P3. Nodes that are cut off together say ready, and deny confirmed blocks

**Status:** fixed. **Found by:** outside review.

**How it showed.** Two or four nodes that were cut off together gave 200 on `/readyz`, and 404 for blocks that had been confirmed elsewhere,
until the heal. So did stale nodes that restarted before the rest.

**Cause.** One neighbour kept a node in touch, and only blocks that a present neighbour offered counted as missing.

**Fix.** A node [polls the members](../../docs/guarantees.md#ready-and-404) that confirm blocks. It is ready only while a quorum have shown within 5 s that it lacks nothing, and
it denies a height only once a quorum have answered a poll that it sent after the request.

The first design had the producers sign dated lists, which all nodes pass on. It was not built. It needs clocks that agree, it leaves a 404 false for as long as
a list stays fresh, and most producers can be on the side that lacks a block which most members have confirmed.

**Test.** `crates/rhizome-lab/tests/control_plane/polls.rs`, `nodes_that_are_cut_off_together_deny_no_confirmed_block` in `readiness.rs` beside it, and the programmes `islands` and `returns` in `audit/`.
`a_hidden_producer_reaches_its_witnesses_through_either_sentry` waited for a producer that lacks a confirmed block to be ready. It now waits for its witnesses, and asserts that it is not ready.
Two tests with real processes expected a node to be sure while half of a small roster was down. `a_producer_takes_no_followers_word_*` now asserts the 503, and `a_node_that_delivered_one_block_of_a_height_*` starts the third member before its 404.
`a_judge_takes_the_elected_leaders_block_*` waited for two of three members to be ready at their start, and now has a fourth.

The transport's tests in a line, whose members cannot reach each other, now list a witness.

**Cost.** A minority is never ready, and gives 503 for 404. Nor is a public member that cannot reach most others. Two new frames. Real processes on loopback, three runs each, before and with the first form of the fix:

| | 12 nodes | 70 nodes |
|---|--:|--:|
| A 404, median ms | 0.7, 6 | 1, 6 |
| One after another | 0.3, 101 | 0.5, 401 |
| At 30 % loss | 0.6, 6 to 92 | 0.7, 402 |
| 503 after a start, s | under 0.11 in both | under 0.11 in both |
| After a pause of 3 s, ms | 14 to 19, 8 to 11 | 9 to 16, 9 to 24 |
| After a cut of 10 s, s | 0.3, 0.3 | 0.35, 0.35 |
| Idle traffic of a node, kB/s each way | 18, 20 | 31, 42 |

At 30 % loss none of about 24,000 calls of `/readyz` said 503. A node polls at most 64 members, however many there are.

**What cannot be had.** No node sees a cut at once, so it may say ready for 5 s more. [The page](../../docs/guarantees.md#limits-of-the-design) has the other limits.
