# V5. On a fast chain, a node that was away for less than the window loses blocks

**Status:** open. **Found by:** a tester of the promises.

**How it showed.** A node was away for 115 blocks of 2 kB, at up to 18 a second and 20 % loss. It reported 25 and 19 of them as gaps in two runs on real processes, with its downlink idle. `767bc62` lost 22 in both. At 8 or 10 a second none was lost.

**Cause.** Missed blocks come at about 25 a second however small they are, since only twelve are fetched at once. The notice that a node takes of blocks about to be pruned goes by its downlink alone.

**Fix.** None yet.

**Test.** `a_node_that_was_away_for_less_than_the_window_of_a_fast_chain_loses_nothing` in `crates/rhizome-lab/tests/control_plane/returning.rs`.

**Cost.** None.

**Still open.** Above about ten blocks a second, a returning node may get a `gap` for blocks that its neighbours still held when it came back. Raise `retain_blocks` on all nodes. Not tried: count round trips in the notice, and fetch more small blocks at once. The test is expected to fail.
