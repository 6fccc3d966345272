# CP5. Loss that begins during a shortage of CPU cuts all rates

**Status:** open. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** Six nodes shared a core with three busy loops, and 10 % of random loss began. Most uplinks fell to 57 to 85 Mbit/s, and 8 MiB took 2.3 to 3.4 s, at twice the CPU. With that loss from the start they took 0.5 to 0.9 s. Blocks were on time within 6 s of the shortage's end.

**Cause.** From reading: a node learns random loss only while idle, and takes its own delays for a queue. A queue with drops counts as congestion. The short runs that follow cost more CPU, so the node is never idle again.

**Fix.** None is in the product. In the tester's trial a starved node took loss up to 35 % for random, and two real runs held. It was not run against the project's tests or real bottlenecks.

**Test.** `random_loss_that_begins_during_a_shortage_of_cpu_makes_no_block_late` in `crates/rhizome-lab/tests/simulator/limits.rs` is expected to fail. Simulated, six nodes on 0.9 cores have a p99 of 2.0 to 2.2 s on three seeds, and 1.1 s with the loss from the start.
