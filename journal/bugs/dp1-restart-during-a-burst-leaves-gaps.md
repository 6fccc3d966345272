# DP1. A node that restarts during a burst loses 40 % of it

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** One of four nodes was away for 10 to 16 s, in which 2,500 blocks of 150 kB were confirmed. It fetched 10 a second with idle cores, and reported about 1,000 as final gaps. Five neighbours were no quicker than three.

**Cause.** A holder read 8 blocks a second for a neighbour, or 32 of the smallest, which had been enough for a window of 128. A request that waited for that ration moved on to the next holder, and each then read the block anyway.

**Fix.** [Reads are rationed by bytes, and each block is asked of few holders](../supply.md). A request that has moved is not read.

**Test.** Both tests in `crates/rhizome-lab/tests/control_plane/supply.rs`, and those in `loads.rs`. In the tester's script the node now has all blocks after 7 s, and its neighbours read 910, 760 and 740.

**Cost.** A neighbour can cause 256 reads a second in place of 32, within 64 MiB. Blocks of over 8 MiB are read less often than before. Amid many fetches, a holder that withholds a small block delays it by 0.6 s or more.
