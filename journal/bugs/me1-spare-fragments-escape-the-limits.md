# ME1, ME2. Spare fragments exceed `downlink_mbit`, and flood a narrow line

**Status:** fixed. **Found by:** a tester of [J7](j7-narrow-path-among-jumbo-frames.md)'s fix, on real processes.

**How it showed.** Both need `mtu = 9000` and a node on a path of 1,500 bytes. With `downlink_mbit = 40` and 20 % loss it received 50 to 69 Mbit/s. Behind a queue of 30 Mbit/s with no random loss, 66 to 93 % was dropped, where 30 % was before, and in one run of two most blocks had not come 15 s later.

**Cause.** Grants and the downlink's control counted a piece without its spares, and the uplink's control counted only its first fragment. And the number of spares followed all loss, a queue's drops too, which they then hid from the downlink's control.

**Fix.** For packets of over two fragments, the sender counts every fragment against the grant and in the uplink's samples. The receiver adds to each piece what the fragments have cost beyond it, up to twice its size, so that junk cannot pass for useful bytes.
Nothing changes at `mtu = 1500`.
We also let spares cover no more than the loss of an idle link, and [undid that](ne1-spares-ignore-loss-that-begins-under-load.md). The figures below are with that rule. Without it both tests pass, and ME2 was not measured again on real processes.

| Five nodes, 4 MiB every 2 s | Before | After |
|---|--:|--:|
| Simulated: the busiest second under a ceiling of 40 Mbit/s, three seeds | 52 to 53 | 39 to 41 |
| Simulated: the queue's drops, three seeds | 30, 31, 93 % | 29, 30, 30 % |
| Real: the busiest second under that ceiling, one run | 48 | 39 |
| Real: the queue's drops, two runs | 66, 70 % | 36, 40 % |
| Real: the slowest block behind that queue | 9.5, 10.5 s | 2.7, 2.8 s |

Without fragments that queue drops 27 to 31 % too (simulated). The real runs were on an overloaded machine.
J7's case passed on real processes, at 0.5 to 0.8 s. In three earlier runs it was late, but so were the node on a wide path and the code before this fix.

**Test.** `spare_fragments_count_against_a_downlinks_ceiling` and `a_queues_drops_bring_no_spare_fragments` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs`.

**Cost.** A receiver decrypts the spares that it does not need, in order to count them. Under the ceiling a block takes about 0.4 s longer in simulation and 0.6 s on real processes, since the ceiling now holds.
