# N12. After a deep dip a producer rations its honest neighbours

**Status:** fixed. **Found by:** outside review.

**How it showed.** All lines had 2 Mbit/s for 9 s. The producer then sent little for 8 s more, on healed lines.

**Cause.** What the producer's own uplink had dropped counted as its neighbours' waste, so they got 16 generations a second.

**Fix.** A node forgets those counts whenever its uplink's rate is cut by over half.

**Test.** `a_block_that_a_deep_dip_held_up_is_out_soon_after_it` in `crates/rhizome-lab/tests/simulator/finishing.rs`. It was only ever seen simulated.

**Cost.** A wasteful neighbour starts afresh after such a cut.
