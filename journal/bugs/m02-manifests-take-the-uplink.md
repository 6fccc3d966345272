# M2. Asking for manifests takes the producer's uplink

**Status:** fixed. **Found by:** outside review.

**How it showed.** Two neighbours of the producer, the lab's `beggar`, said that they had every piece and no manifest. The p99 of the whole mesh rose
to 2.3 s.

**Cause.** Every copy of a manifest went before all pieces, and counted no more than a piece towards the 150 datagrams that waste a generation.
Manifests did not count as greed at all.

**Fix.** A manifest goes before pieces only until four copies have gone to that peer. 32 copies waste the generation, so the peer is soon served last,
then rationed, and further copies count as greed.

**Test.** `asking_for_manifests_does_not_take_the_producers_uplink` in `crates/rhizome-lab/tests/attacks.rs`, and
`a_neighbour_that_never_admits_to_a_manifest_is_soon_served_after_live_traffic` in `crates/rhizome-lab/tests/fuzz/starvation.rs`. Simulated with two
beggars, every promise held on 20 of 20 seeds, with a p99 of 1.03 to 1.12 times that without them. It had no real-process case. One run among 12
processes delivered every block, but was late with and without the attack on a full machine.

**Cost.** Measured, simulated, for M1 to M13 together against `767bc62`, as means of six seeds. 40 nodes at the target load: p99 659 to 651 ms, and
bytes received 1.248 to 1.249 blocks. 24 nodes at 20 % loss: 589 to 589 ms, and 1.258 to 1.258. 24 nodes at 1 Gbit/s and 1 % loss: 291 to 287 ms, and
1.254 to 1.256.
