# A follower stays unready for blocks below its only pin's window

**Status:** open. **Found by:** the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** In seed 223,540 a follower had lost its files, and had a judge that took 1.5 s. Its only pin kept 16 blocks, but still voted for older ones, presumably as inherited. A minute after the last fault the follower was not ready. No block was lost.

**Cause.** Not found. The follower lacked ten of the heights that it needed, and nobody offered them. The pin's tallies named nine, so the follower could seek them by hash. It had a header for only two of those, so it may be slow and not stuck.

**Test.** `MIXES=223540..223541 cargo test -p rhizome-lab --test control_plane so_do_the_first_of_them_while` fails on 1ad98b49.
