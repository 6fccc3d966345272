# Blocks are late on machines that are short of CPU

**Status:** open. **Found by:** outside review.

**How it showed.** On real processes: `recovers` broke by 37 ms among 301 crowded nodes, and `on-time` at two of 1,005. The footprint breaks on slow hosts. In
the audit `isolated`, `by-hash` and `recovers` broke on busy machines. In one such run [a node on a slow line](n01-slow-node-delivers-nothing.md) had only two blocks in 54 s. By reading, the downlink's limit is then not found, so give such a node its `downlink_mbit`.
A rule that goes by the measured rate gained nothing on a quiet machine, and was left out.

In one overloaded `storm` a node reported 17 gaps for real blocks, after an absence of 113 to 121 blocks by the audit's count. The gaps were true: it had delivered none of them, and each had 158 to 172 newer blocks above it.
Between two pauses it ran for 4 s and delivered only five blocks, and at the end all five of its new links timed out at once. That stall was not traced.

At `304aa6ea`, in an overloaded `throng`, a wiped follower was ready only after 67 s, and reported many blocks as gaps. [That is untraced](../audits.md), and has no test of its own.
The slower catch-up of starved nodes was neither shown to be the cause nor ruled out.

**Cause.** A block costs each node a fixed amount of [CPU time](../cpu.md), which the envelope does not mention. The audit's cases were not traced.

**Fix.** None. The cures for [a starved node](starved-node-falls-behind.md) do not help here: on a sixth of a core each, the p99 of eight simulated seeds is 1,603 to 1,887 ms, and was 1,570 to 1,823.
A block costs each node 182 ms of CPU time, which is 1.1 s at that share. With feedback half as often the p99 was 1,538 to 1,773 ms, so all eight were still late.

At `945eea52` the limit has moved. A simulated block costs 155 ms, by [costs that were fitted anew](../beat.md#the-simulators-costs). On a sixth of a core the p99 of eight seeds is 1,304 to 1,393 ms.
On a seventh, four seeds have 1,532 to 1,592, and on an eighth 1,762 to 1,827. An eighth is still more than a node uses on average.

With the ledger, seed 14 took 1,554 ms on a sixth of a core: a starved node convicted two honest parents for lateness. A relay whose timers were over 60 ms late in a block
now charges no sender for being late with it. Seeds 1 to 17 take 1,285 to 1,418 ms.

**Test.** In `crates/rhizome-lab/tests/simulator/limits.rs`, `nodes_that_share_their_cores_are_on_time` gives each node a sixth, and passes. `nodes_with_a_seventh_of_a_core_each_are_on_time` is as hard as that test was before the refit. It is expected to fail, as is the one with an eighth.

After a partition, [catching up takes the cores](../starved-catch-up.md) that live blocks need. That is partly cured, and has a test that is expected to fail.

**Cost.** None.

**Still open.** Nodes that share cores deliver late. Give each node the cores that [the guide](../../docs/operating.md) asks for.

**A partition of 22 s, on a fifth of a core each.** Sixty simulated nodes, two of them hostile, had 20 blocks at 30 % loss, with North America cut off from 6.3 s on. The aim was 300 nodes, but that run did not end in five minutes.

| Seed | `catch-up`, the slowest | `recovers` | `on-time`, p99 |
|---|--:|---|--:|
| 8101 | 14.2 s | **1,954 ms** | **7.2 s** |
| 8102 | 14.2 s | **2,025 ms** | **6.0 s** |
| 8103 | 16.1 s | **2,036 ms** | **7.1 s** |
| 8104 | 16.8 s | 1,407 ms | **9.9 s** |
| 8105 | 16.9 s | 1,242 ms | **9.8 s** |

On the first seed the last block was late while 48 nodes lost 70 % of their time to late timers, and up to seven blocks came at once: catch-up still takes the cores.
The waits of 6 to 10 s are of blocks that were published during the partition. On seed 8104 the cut-off nodes had block 8 after 30 s, by catch-up, and the checker counts 10.
By those times the client had put it again after the heal, which is [K11](k11-producer-is-refused-after-a-restart.md)'s open case.
The checker no longer takes such a call for the publish. [The slack](../slack.md) and [strain](../slow-machines.md) cure the rest in simulation. [At full size](../full-size-release.md) real nodes are still late.
