# K8. A producer whose line is out tells nobody to wait

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated: with the producer's line out for 9 s, `stable` broke on 8 of 8 seeds. The test of that outage did not judge `stable`. On its next
seed the producer also sent 3.46 times the blocks, where the test allows 3.0.

**Cause.** A silent neighbour counts as lacking nothing, and so do no neighbours: `transfer/spread.rs`.

**Fix.** None.

**Test.** `a_producer_whose_line_is_out_tells_its_publisher_to_wait` and `blocks_of_an_outage_go_down_the_trees_on_other_seeds_too` in
`crates/rhizome-lab/tests/simulator/congestion.rs`.

**Cost.** None.

**Still open.** A producer that is cut off goes on signing, and each call ends in 503 `unconfirmed` and never in `busy`. The blocks go out after the outage. A
client should take `unconfirmed` as a sign to slow down. Refusing with `busy` while there is no neighbour [keeps `stable`](../overload.md). But a producer that
is cut off is documented to sign, and `processes/copies.rs` has one sign 80 blocks while all its neighbours are frozen. The two cannot both hold. Those tests
are expected to fail.
