# MB8. A follower gets gaps for older blocks that its pin has refused

**Status:** open. **Found by:** a tester of the clients, on real processes.

**How it showed.** The only pin's judge refused every tenth block. The follower was stopped for 110 blocks, with a window of 128. It then lacked 10, 20, 30 and 40, which four witnesses held, and said "ready and healthy". They ended as gaps.

**Cause.** A follower [seeks what its pins do not offer](pins-starve-a-follower.md) only among the newest 64 heights. Its status counts only the blocks that neighbours hold.

**Test.** `a_follower_that_was_away_gets_the_older_blocks_*` in `crates/rhizome-lab/tests/control_plane/starved_nodes.rs`, which is expected to fail.
