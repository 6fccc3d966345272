# RE4. 70 % of the stake can be no quorum

**Status:** open. The manual now states the odds, and the message speaks of seats. **Found by:** an outside tester of 0.6.0, on real processes.

**How it shows.** 70 of 100 equal members run. If the other 30 have drawn 22 of the 64 seats, the network never becomes ready. By calculation that is 15 % of draws. Among 3,000 it is 0.5 % with a fifth of the stake down, 6 % with a quarter, and 26 % with 30 %.

**Cause.** Quorums count seats, and a sample of 64 is not exact.

**Why 64 seats allow no cure.** Any two quorums must share over a third of the seats, so 43 are needed, and a draw that is fixed in advance can put 22 among those who later fail. A new draw needs the old quorum, or both sides of a partition would draw their own.
More seats would narrow the margin, and only a vote of every member would close it. Neither was tried.

**Test.** `over_two_thirds_of_the_stake_found_a_network_whoever_has_drawn_the_seats` in `crates/rhizome-lab/tests/control_plane/known_issues.rs` is expected to fail.
