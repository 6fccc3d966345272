# A turncoat that its fellows have starved keeps its stripes

**Status:** fixed. **Found by:** a test whose random draws had shifted.

**How it showed.** Simulated, `scenarios/attacks/fast-withholders.toml` with turncoats, which withhold every fourth block together. On seed 1 the p99 of block 3 was 254 ms, of block 4 419, and of block 8 371, where the test allows 317.

**Cause.** A node in Sydney had a turncoat in Santiago as its parent in seven stripes of 35 generations. That turncoat's own parents withheld block 4 too, so it reported those generations 190 to 280 ms after Sydney had the whole block.
The quick way to a strike needs a sender that has the generation. The slow way needs three bad rounds, and such a block is one. So Sydney learnt nothing, and block 8 met the same parent.

**Fix.** Once a node has a block of up to 64 generations in a large forest, it strikes a parent that has timed out in four stripes and sent no piece: `transfer/download/barren.rs`.
A parent is spared if its link is new, silent, lagging, narrow or has outages, if it states a backlog, or if the node itself is held up.
In thirteen runs before the fix, 45 to 65 pairs of a node and a turncoat had four timeouts and no generation in a block. Four pairs of honest nodes had, in all thirteen together.

| Seeds 1 to 21 | Before | After |
|---|--:|--:|
| Block 8 takes over 1.25 times block 3 | 10 | 6 |
| The worst p99 of block 8, ms | 371 | 337 |

Block 8 became slower on one seed, by 37 ms. What is left on five of the six is a turncoat that a node had not convicted in block 4, and so strikes for the first time in block 8. On the sixth no turncoat was struck in that block.

**What failed.** Watching a sender that has become a hedge would have found nothing, since the hedge had ended before the turncoat's reports came.
The first version did not spare new links, and struck an honest peer of a restarted node in 2 of 40 fault mixes.

**Test.** `turncoats_spoil_the_block_of_their_first_strike_and_not_that_of_their_second` in `crates/rhizome-lab/tests/simulator/withholders.rs`, and
`a_parent_that_brings_nothing_of_a_short_block_gets_a_strike_unless_it_is_hindered` in `crates/rhizome-multicast/src/transfer/tests.rs`.

**Cost.** An honest relay behind withholders can be out of one neighbour's trees for 32 s. That happened twice in eight runs. No link ends for it.
