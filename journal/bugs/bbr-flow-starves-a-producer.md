# A BBR flow on the producer's line makes every block late

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Simulated: beside one BBR upload on 1,000 Mbit/s, blocks of 8 MiB took 3 s. On 300 to 500 Mbit/s they took 8 to 12 s.

**Cause.** The full queue dropped all but the first packet of each run. The uplink was cut to what got through, and the flow took the rest.

**Fix.** A node that sees another flow keeps its rate, and sends packets singly. See [shares](../shares.md).

**Test.** `a_bbr_flow_on_the_producers_line_makes_no_block_late` and `a_producer_holds_a_share_of_a_slower_line_beside_bbr_too` in `crates/rhizome-lab/tests/simulator/limits.rs`.
Simulated, the p99 is 611 to 895 ms on twelve seeds. Real processes were not tried.

**Cost.** Beside such a flow on 500 Mbit/s or less, the producer breaks `footprint`. A line that all but fails is flooded for up to 3 s before it is cut.

**Still open.** `polite` breaks beside BBR. On 400 to 500 Mbit/s with loss, the block that meets the flow's start takes up to 1.65 s. BBR on a shared ocean path still makes blocks take 2 to 3 s:
`a_bbr_flow_on_a_shared_path_makes_no_block_late` is expected to fail.
On 300 Mbit/s the rival can still go unseen, or be seen late: seed 4 of the second test's scenario takes 8.7 s, where fifteen others take 1.1 to 2.3. We have not traced which.
