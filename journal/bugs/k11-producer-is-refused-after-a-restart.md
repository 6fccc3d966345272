# K11. An honest producer is refused after a restart, and its block is late

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Simulated: seven fault mixes broke `on-time`, most of them by refusals. After the rules of signing had changed, six held. In mix 91004713 of the fourth edition, blocks that were put again took 4.5 s to nodes that had restarted.

**Cause.** Restarted producers sent their old turns, at heights that the nodes which had stayed up had closed. Those did not answer the headers. So the restarted nodes took them for deaf and shunned them, although they alone held the newer blocks.

**Fix.** A node answers a live header for a closed height, with feedback that says that it wants nothing of the block.

**Test.** `a_live_header_for_a_closed_height_is_acknowledged` in `crates/rhizome-lab/tests/control_plane/headers.rs`. In that mix the slowest delivery now takes 2.0 s.

**Cost.** One short frame for each such header, within the neighbour's ration of replies.

**Still open.** That is still late. The block is 10 s old when it is put again, and comes by catch-up, beside missed blocks of 8 MiB, to nodes that have had the position for 0.4 s. What delays it now was not traced.
`an_honest_producer_is_not_refused_after_a_restart` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail on that mix.
