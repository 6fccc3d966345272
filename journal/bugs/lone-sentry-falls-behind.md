# Blocks pile up behind a hidden producer's only sentry

**Status:** open. **Found by:** a test whose random draws had shifted.

**How it showed.** Simulated: six members, of which the producer is hidden behind one sentry and has four slow followers, with 8 MiB blocks at 300 Mbit/s and 30 % loss. The table has the longest wait of any member, on 32 seeds.

| A block every | Code | Median, ms | Worst, ms | Seeds over 1,500 ms |
|---|---|--:|--:|--:|
| 0.8 s | 0.3.0 | 698 | 2,504 | 6 |
| 0.8 s | with epochs | 681 | 2,245 | 6 |
| 2 s | 0.3.0 | 682 | 1,107 | 0 |
| 2 s | with epochs | 680 | 1,686 | 1 |

At 0.8 s, which is outside the envelope, each block is later than the last. The one run at 2 s is inside it, and broke `on-time` with its first block.

**Cause.** One copy of a block takes about 18 MB of an uplink. In the two late runs at 0.8 s that were read, the sentry sent 30 MB for each block, which is all that its line carries, while no other member sent over 17.
The producer's window sees only the sentry, which has each block after 0.4 s, so it holds nothing back. In the run at 2 s another member sent 46 MB of the first block.
The trees make it so: the sentry is the first hop of every stripe, so it is every member's shortest route, and the price of its load is too low to outweigh that. Pulls add a little.

It is not the epochs' roll call, which was the first guess. Nor is it the followers: without them it showed on 1 of 16 seeds, before the epochs and after.

**Fix.** None yet. Two handicaps of 150 ms were tried for a neighbour that offers all 32 stripes at one hop. The table has the longest wait in ms, and the MB that the sentry sent for each block (simulated).

| | Seed 6 | Seed 7 | Seed 14 | Worst of seeds 1 to 16 |
|---|--:|--:|--:|--:|
| None | 1,940, 35 | 2,532, 39 | 1,355, 34 | 2,532 |
| For pulls, in `download/source.rs` | 1,474, 34 | 1,778, 36 | 858, 30 | not played |
| For routes, in `Parents::cost` | 739, 23 | 731, 21 | 691, 23 | 808 |

The second cures these seeds. It is not in 0.5.0, since it changes the healthy trees of every producer with one neighbour, and no other scenario has been played with it.

**Test.** `nor_do_its_blocks_pile_up_behind_its_sentry` in `crates/rhizome-lab/tests/simulator/pins.rs` is expected to fail.
`slow_followers_do_not_make_a_hidden_producer_hold_its_blocks_back` had the same limit on one seed, and so failed by chance after one change in five. It now times the producer and the sentry on eight seeds, and the other members on at least half of those.
When followers were made to count in the producer's window, the producer did not deliver all its own blocks on any of five seeds.

**Cost.** None.

**Still open.** All of it.
