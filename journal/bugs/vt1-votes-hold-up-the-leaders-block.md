# VT1 and MN1. The votes that a leader gets hold its own block up for seconds

**Status:** open. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With a new leader for each block and a vote from each member, 19 % of the deliveries on crowded machines took over 1.5 s. A leader with a tenth of a core sent its block after 10 s. With two cores it bore 3,000 voters.

**Cause.** It has three parts.

1. A node that is over 50 ms behind its socket sends no piece, and votes wait in that socket.
2. Receipts need room in the pacer, which welcomes use up in every turn.
3. Voters answer the silence with repeats: 180 datagrams for a vote, in place of 4.

**Fix.** None yet. In the tester's trial, a receive queue of its own for direct requests brought the block from 10.6 to 0.5 s. Receipts that wait for no room brought it to 2.3 to 4.5 s by themselves. That trial ran no simulation, and no network with witnesses.

**Test.** `a_leader_whose_turn_has_ended_in_debt_still_confirms_a_vote` in `crates/rhizome-multicast/src/messages/votes/tests/limits.rs` is expected to fail, and shows the second part. No test shows the first: a simulated node reads its socket empty in each turn, and a real one shows it only by the clock.
