# 3,000 real nodes at full size

**At `9de79311` the user's own test failed: the p99 was 1,785 ms, and 16 % of deliveries were late.** The simulator had said 770.

## The run

2,994 processes ran on 998 virtual machines, with [these round trips](machines.md), an MTU of 1,500 and 30 % loss. Relays were three to a machine of two cores.
The producer and the 62 hostile nodes had machines of four. There were 45 blocks of 8 MiB, and no faults. It is one run.
All 131,940 deliveries had the right bytes, once. All 2,634 cut-offs were in time, and none was of an honest peer.

| | p50 | p99 | Max |
|---|--:|--:|--:|
| Publish to delivery, ms | 1,335 | 1,785 | 4,875 |
| Received / block | 1.43 | 1.69 | 1.78 |
| A node's CPU for a block, ms | 323 | 378 | 418 |

## Two causes

**The machines were full.** A block cost the median one 2.8 core-seconds: 970 ms in its three nodes, 1,320 in the network's tunnel, and 360 taken by the host.
The tunnel costs about 18 µs a datagram. A relay sent 14,890 and received 10,110 for a block, where 9,060 and 6,340 would do.

**The producer threw out honest first hops,** 53 in 90 s, and once ten of eleven together. It began with ten in its own continent and ended with two, and what it sent rose
from 2.6 to 5.4 times the block. The ten blocks after the four worst changes had a p99 of 1,867 ms, and the other 35 of 1,548.

## The question for 300 real nodes

One machine has no tunnel, and the simulator charges nothing for one. So neither can say what fewer datagrams, a cheaper node and a calmer producer gain together where the network's cost
is by the datagram. Does the p99 fall to 0.7 of `9de79311`'s, with three relays on two cores? That needs about 100 machines, so that the trees are deep, and both builds in turns.
