# V5. On a fast chain, a node that was away for less than the window loses blocks

**Status:** fixed. **Found by:** a tester of the promises.

**How it showed.** A node was away for 115 blocks of 2 kB, at up to 18 a second and 20 % loss. It reported 25 and 19 of them as gaps in two runs on real processes, with its downlink idle. `767bc62` lost 22 in both. At 8 or 10 a second none was lost.

**Cause.** Every limit counted blocks, whatever their size: twelve fetches at once, eight reads a second, and a notice of eight blocks before pruning.
And a sole producer's blocks were pruned at once, so the oldest had gone in the 1.5 s that a far node needs to say what it lacks.

**Fix.** A block of under four generations counts in part towards fetches and reads, as it does towards memory. The notice is at least 3 s, and a block that is about to be pruned
need not wait for room. Blocks stay for 2 s after they are pushed out, up to 30 of them, as 32 did among several producers. With 32, a tester of the promises found 161 files where 160 are promised. A `retain_blocks` under 64 still prunes a sole producer's at once.

**Test.** `a_node_that_was_away_for_less_than_the_window_of_a_fast_chain_loses_nothing` in `crates/rhizome-lab/tests/control_plane/returning.rs`. Simulated, it lost 48 blocks, and now none on ten seeds.
`a_fast_chain_leaves_at_most_160_files_on_a_disk` beside it finds 162 files if 32 blocks stay. [So many remain](files-outlast-their-pruning.md) while a neighbour catches up.

**Cost.** A sole producer's nodes prune 2 s later. A returning node may fetch 3 s' worth of old blocks before the newest. A neighbour can have 32 small blocks read a second.

**The rest.** A node keeps at most 32 blocks beyond the window, and one that is 290 ms away needs about 2.5 s at 20 % loss to link and fetch the first. So above about twelve blocks a second it still lost
the oldest if it was away for nearly the whole window. Pruned blocks now [linger in memory](../lingering.md), and the returning node's watermark counts files.
`a_far_node_that_was_away_for_nearly_the_window_of_a_fast_chain_loses_nothing` plays ten seeds. That entry has the cost and the bounds.
