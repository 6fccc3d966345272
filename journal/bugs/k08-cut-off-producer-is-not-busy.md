# K8. A producer whose line is out tells nobody to wait

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Simulated: with the producer's line out for 9 s, `stable` broke on 8 of 8 seeds. The test of that outage did not judge `stable`. On its next
seed the producer also sent 3.46 times the blocks, where the test allows 3.0.

**Cause.** A silent neighbour counts as lacking nothing, and so do no neighbours: `transfer/spread.rs`.

**Fix.** A producer that has heard no neighbour for 700 ms refuses a block as `busy` once it has signed over 1 MiB since the last packet. So it still signs when it is cut off, as documented, but only about what its window holds.

**Test.** `a_sole_producer_that_is_cut_off_signs_one_large_block_and_is_then_busy_until_it_is_back` in `crates/rhizome-lab/tests/control_plane/signing.rs`, and
`a_producer_whose_line_is_out_tells_its_publisher_to_wait` in `crates/rhizome-lab/tests/simulator/congestion.rs`.

**Cost.** A sole producer cannot sign a long run of large blocks during an outage, unless `publish_copies` is 0. The refused blocks are a backlog afterwards.

**Still open.** On seeds 25 to 44 `stable` holds. On one of them the producer still sends 3.18 times the blocks, where the test allows 3.0. That costs traffic only.
One run of that seed was traced, in which it sent 2.76 times. The producer sends its waiting block again 0.4 s after its first link is back, when it has six of its twelve neighbours.
That block and the next two then get 37 to 64 parity generations on demand, of 205 sources, and the block that the outage cut short is sent twice.
Waiting for the trees to settle should save that parity, but makes late blocks later still. It was tried, by sending no block again while all links are under 1.5 s old.
With six blocks, seeds 31 to 34 then sent 2.98, 2.76, 3.03 and 2.46 times the blocks, in place of 3.39, 3.06, 2.83 and 2.74, and the slowest delivery took 0.8 to 1.0 s longer (simulated). So it was left out.

At `5781cff5` all of seeds 5 to 44 stay within the limits, but by chance: the cause is still there. Seed 31 sends the block again with four neighbours, releases all 64 parity generations for it, and begins 718 copies of its generations in all.
With ten blocks seeds 31 to 38 send 2.36 to 2.80 times the blocks. With six, so that the chain ends with those that fell due during the outage, they send 2.73 to 3.39 times, and seeds 31 and 32 exceed the limit.
So `blocks_of_an_outage_go_down_the_trees_before_those_have_settled` plays six and is expected to fail, and `blocks_of_an_outage_go_down_the_trees_on_other_seeds_too` holds seeds 5 to 44 to the limits with ten.
Seeds 45 to 80 keep them too, at up to 2.83, so no seed is known on which ten blocks could be expected to fail.

With the compact format seed 44 sent 3.05 times. [Further causes are cured](../seeds-of-the-compact-format.md), and it sends 2.71.
