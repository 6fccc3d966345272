# K11. An honest producer is refused after a restart, and its block is late

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Simulated: seven fault mixes broke `on-time`, most of them by refusals. After the rules of signing had changed, six held. In mix 91004713 of the fourth edition, blocks that were put again took 4.5 s to nodes that had restarted.

**Cause.** Restarted producers sent their old turns, at heights that the nodes which had stayed up had closed. Those did not answer the headers. So the restarted nodes took them for deaf and shunned them, although they alone held the newer blocks. After that was fixed, a block of one byte that was put again still took 1.7 s. It came by catch-up, and gave way for 1.3 s to live blocks.

**Fix.** A node answers a live header for a closed height, with feedback that says that it wants nothing of the block. Missed blocks that lack at most 8 generations together do not give way (K6).

**Test.** `a_live_header_for_a_closed_height_is_acknowledged` in `crates/rhizome-lab/tests/control_plane/headers.rs`. `an_honest_producer_is_not_refused_after_a_restart` in `crates/rhizome-lab/tests/simulator/limits.rs` plays all seven mixes. In that one the slowest delivery now takes 790 ms.

**Cost.** One short frame for each such header, within the neighbour's ration of replies. A live block shares the downlink with up to 8 generations of catch-up.

**Still open.** A larger block that is put again still gives way, since a node cannot tell it from any other that it has missed.
`a_large_block_that_is_put_again_is_on_time_at_nodes_that_have_restarted` plays that mix with blocks of 1 MiB, and is expected to fail.

Letting 256 generations go without giving way, in place of 8, left that test's p99 at 1,783 ms, and at 2,055 on the next seed (simulated).
In both runs the late block waited 1.0 and 1.4 s for its turn, behind its producer's backlog. So that test now shows [K7](k07-backlog-after-a-pause-is-late.md), and none shows the giving way alone.
[Partitions of crowded machines](late-on-busy-machines.md) seemed to show the case, with waits of up to 10 s. There the block had reached other nodes before, so it was owed under `catch-up`, and the checker now says so.
