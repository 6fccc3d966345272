# CP5. Loss that begins during a shortage of CPU cuts all rates

**Status:** fixed. **Found by:** the outside tester of nodes that are short of CPU, on real processes of 0.4.0.

**How it showed.** Six nodes shared a core with three busy loops, and 10 % of random loss began. Most uplinks fell to 57 to 85 Mbit/s, and 8 MiB took 2.3 to 3.4 s, at twice the CPU. With that loss from the start they took 0.5 to 0.9 s. Blocks were on time within 6 s of the shortage's end.

**Cause.** A node learns random loss while it is idle, or by finding that a lower rate loses as much. A starved node is seldom idle, and its load never fills the limit, which that experiment needs. So each cut stood. The short runs that follow a cut cost more CPU, and so it went on.

**Fix.** At a starved node, a load that does not fill a limit moves that limit only if under 65 % of it gets through (`Limit::is_of_the_cores`).

**What failed,** simulated, on seed 1. Ignoring queues at a starved node left a p99 of 2.0 s. Long runs alone gave 1.45 s. Taking all loss up to 35 % for random gave 1.1 s, but a node that can fill its line would then overload it by as much.

**Test.** `random_loss_that_begins_during_a_shortage_of_cpu_makes_no_block_late` in `crates/rhizome-lab/tests/simulator/limits.rs`. Simulated, six nodes on 0.9 cores had a p99 of 2.0 to 2.2 s on three seeds, and have 1.1 to 1.2 s, as with the loss from the start. The scenario held on 20 fresh seeds of 20.
On real processes, on a busy machine beside one loop, the uplinks stayed at 200 Mbit/s or more, where they had fallen to 38 to 126. Beside three loops blocks took 1.4 to 1.9 s, and 1.7 to 2.1 s with the loss from the start.

**Cost.** If a starved node's line falls a little below what its cores can send, up to 35 % is dropped there until the shortage ends or the load fills the limit.
