# B100. Nodes have received over 1.4 times the blocks in six other settings

**Status:** open. **Found by:** a reading of the journal.

**How it showed.** Nodes received 1.49 times the blocks among 300 with many proposers, 1.60 with small fast blocks, 1.50 behind a shared ocean path, 1.47 as [two busy nodes](n07-sole-neighbour-gets-all-parity.md), 1.45 [beside BBR](bbr-flow-starves-a-producer.md), and 30 % more on a narrow MTU.

Two were simulated again before 0.5.0. With 256 KiB every 14 ms among 16 nodes at 20 % loss, the median node receives 1.48 and 1.54 on two seeds, but that load is outside the envelope, so no promise breaks.
Four blocks of `scenarios/internet/ocean-500-bbr.toml` keep `lean`, at 1.36 on one seed.
With a BBR flow on the producer's own line, twelve nodes at 20 % loss break it: 1.41 to 1.47 on four seeds.
On one seed each, two nodes on 0.3 cores received 1.25, a roster with an `mtu` of 1,280 1.31, and 24 nodes with eight producers of 1 MiB 1.29.

**Cause.** Untraced.

**Fix.** None was tried.

**Test.** `blocks_are_lean_beside_a_bbr_flow_on_the_producers_line` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail. The other settings have none, since they are outside the envelope or did not break `lean` in these runs.

**Cost.** None.
