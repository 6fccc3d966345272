# A slow downlink that one block has filled is flooded by the next

**Status:** fixed. **Found by:** the stored baseline, when seeds 1 and 5 of `uneven-bandwidth` came to break `polite`.

**How it showed.** Simulated, among 24 nodes, a downlink of 100 Mbit/s dropped 13.7 and 11.8 %. An earlier build had dropped 6 % on both seeds.

**Cause.** Samples stay clean for a step or two after a downlink's limit has passed the line's rate, since senders use only part of their grants and hear of them late.
On seed 1 a block passed with clean samples alone. The limit then lapsed to 250 Mbit/s before the next one, three times. On seed 5 the steps grew to 25 and 50 % within most blocks.

We first suspected the numbered starts, because the case's `sent` had fallen from 1.96 to 1.71. But the first block leaves at the same moment, and the build before them gave 1.82 already.
Most of the rest is seed 4, whose median fell from 1.67 to 1.07.

**Fix.** A downlink below 174 Mbit/s remembers what arrived while its queue overflowed: `brim.rs` in `rhizome-congestion`. Its limit passes that rate in steps of 6 %, and does not lapse while it rises.
Arrivals 6 % above the rate end both rules, as do 3 s without a test.

**Test.** `a_slow_downlink_is_not_flooded_by_*` in `crates/rhizome-lab/tests/simulator/congestion.rs`, and the tests in `brim.rs`.
Simulated, on seeds 1 to 20, no queue now drops more than 4.9 %.

**Cost.** A slow downlink that heals under load needs a few more round trips to find out. Faster downlinks and paths keep the old steps.
