# A slow machine can lack old blocks for over a minute

**Status:** open. **Found by:** [the run at full size](../full-size-release.md#with-faults), and as SL1 by an outside tester of 0.6.0.

**How it showed.** On real processes, at `1ad98b49`. Six nodes shared a machine in Oceania whose host took 46 %. They had been cut off for up to 25 s, and the producer's backlog followed.
65 s later they still lacked 29 blocks between them, which broke `catch-up`. They had reported no gap, and other nodes had those blocks. On a machine in Europe whose host took 50 %, a node got a block 96 s after it was published.
With no fault, nodes on three machines whose hosts took 59 to 67 % got some blocks after up to 32 s.

SL1 needs no shortage of CPU. A member that was 150 ms away, and stopped for 60 % of the time, had 2 to 6 of 24 missed blocks after 60 s, with its line and cores mostly idle.

**Cause.** Traced for SL1 only. Such a node counts as crowded, so old blocks get only the time between a live block's end and the wind-down before the next. That is a round trip or two, in which its windows never leave their floor.

**Fix.** None. [Three cures](../supply.md#a-far-node-whose-host-stalls) pass SL1's script, and each makes live blocks late at a node that really lacks CPU. Give each node the cores that [the guide](../../docs/operating.md) asks for.

**Test.** `a_far_node_whose_host_stalls_catches_up_at_the_promised_pace` in `crates/rhizome-lab/tests/simulator/slow_hosts.rs` is expected to fail.
