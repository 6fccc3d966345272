# MB8. A follower gets gaps for older blocks that its pin has refused

**Status:** partly fixed. **Found by:** a tester of the clients, on real processes.

**How it showed.** The only pin's judge refused every tenth block. The follower was stopped for 110 blocks, with a window of 128. It then lacked 10, 20, 30 and 40, which four witnesses held, and said "ready and healthy". They ended as gaps.

**Cause.** A follower [seeks what its pins do not offer](pins-starve-a-follower.md) only among the newest 64 heights. Its status counts only the blocks that neighbours hold.

**Fix.** It also seeks the older heights of its window that its pins list, have not pruned and do not offer, and counts them in `older_blocks_lacked`. It takes two at a time, oldest first, and gives each 30 s.
It begins once the pins have come to offer none of those heights for 3 s, so a pin that is catching up sets off no search. The tester's follower had all 110 blocks 5 s after its start (real, one run).

**Test.** `a_follower_that_was_away_gets_the_older_blocks_*` in `crates/rhizome-lab/tests/control_plane/starved_nodes.rs`, and those in `crates/rhizome-mesh/src/omissions.rs`.

**Cost.** None while the pins offer all. A pin that lists heights falsely keeps its follower unhealthy for 15 s for each.

**Still open.** Each such block takes a search of the whole mesh, and those are rationed. Behind a pin that refused all of 110 blocks, at up to ten a second, a follower still lacked 41 after 45 s, and was not ready (real, one run).
`a_follower_keeps_up_with_a_fast_chain_*` shows it, and is expected to fail.
Two more cases stay limited to the newest 64. One is the older runs of a chain that skips heights, for which a poll's answer has no room: `so_it_does_on_a_chain_that_skips_heights` in `polls.rs` is expected to fail.
The other is blocks that the pins have pruned. That is from reading, and has no test.
