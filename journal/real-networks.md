# Real networks in the lab

**The lab models shared queues, policers, TCP cross traffic and slow machines.** Every case that was bad in network namespaces is bad in the lab too, and most
times agree within a third.

## The problem

The lab gave every node a line of its own and told it the rate. Twelve real nodes in network namespaces, with queues, policers,
shared pipes and real TCP beside them, showed that Rhizome collapses when either is untrue. The lab could not have shown it, and a
congestion controller cannot be built on runs that take a minute each and need root.

## What was built

**A bottleneck is an actor of its own.** In the simulator a queue that several senders share cannot belong to any of them, since
they run on different threads at different virtual times. So it is a `router`, and a packet's way is cut into legs whose delays add up
to the old one. A site's queue sits beside its nodes and a route's midway, because a controller that groups links by how their delays
move together must see the right timing. Each leg takes some time, which the engine needs in order to run actors side by side.
Datagrams leave a router one by one: gathering them would make the run depend on where the engine cuts time, and so on the number of
threads. The devnet's shaper takes the same legs through the same `Queue`, under a lock.

We did not give each sender a fixed share of the rate, which would have needed no shared state. It has no queue that one node fills
for another, and that is the thing to be studied.

**A policer** drops what a queue of its burst's length would drop, and delays nothing. So the two are one piece of code.

**Cross traffic lives inside the queue.** A flow meets nothing else, so it is played lazily, up to the time of each packet that a node
offers. That works in virtual and in real time alike, and costs nothing where there is no flow. Cubic follows RFC 9438 and BBR its
first version, without timeouts or probing for the round trip.

**Slow machines.** `cores` pins real nodes to so many cores. The simulator cannot share a core between actors, so it gives each an equal
part, which is right while all are busy with the same block. We considered stopping and resuming real processes to give them part of a
core, but that measures the throttle's period more than the node. `sync_ms` is a sleep before each sync, in a wrapper around the node's disk.

Scenarios without any of this played as before: 33 of 33 run hashes were the same after the bottlenecks came in.

## Against the namespaces

Twelve nodes, 15 blocks of 8 MiB, measured round trips, one run each; p50 / p99 in ms. The namespaces ran `b20fbf1`. The lab ran
`1e70e82`, which handles congestion in the same way. A node that is told nothing takes 300 Mbit/s.

| Case | Namespaces | Dropped | Simulated | Dropped | Devnet |
|---|---|---|---|---|---|
| `all-100-told` | 1,065 / 1,302 | 0 | 1,043 / 1,168 | 7 % | 1,020 / 1,113 |
| `all-100-5ms` | 1,572 / 1,892 | 66 % | 1,346 / 1,531 | 66 % | |
| `all-100-25ms` | 1,408 / 1,664 | 56 % | 1,430 / 2,118 | 66 % | 1,390 / 1,614 |
| `all-100-250ms` | 1,297 / 1,653 | 16 % | 1,728 / 2,169 | 29 % | |
| `all-100-policer` | 1,487 / 1,781 | 64 % | 1,203 / 1,422 | 66 % | |
| `all-100-told1000-5ms` | 151 of 165 missing | 86 % | 3,312 / 3,681 | 78 % | |
| `all-100-told1000-25ms` | 3,372 / 4,222 | 76 % | 2,529 / 2,954 | 76 % | |
| `all-100-told1000-250ms` | 1,326 / 1,520 | 21 % | 1,385 / 1,551 | 58 % | |
| `all-100-told1000-policer` | 146 of 165 missing | 84 % | 11,194 / 22,406 | 78 % | 3,497 / 5,940 |
| `ocean-100` | 5,178 / 28,905 | 90 % | 2,704 / 6,159 | 92 % | 2,620 / 24,997 |
| `ocean-500` | 716 / 863 | 40 % | 676 / 819 | 52 % | |
| `site` | 788 / 876 | 51 % | 625 / 850 | 62 % | 706 / 892 |
| `slow-node-told`, blocks that it missed | 42 of 60 | 54 % | 52 of 60 | 77 % | |
| Cubic beside `ocean-100`, Mbit/s | under 0.5 | | 0.5 | | |
| BBR beside `ocean-100` | under 0.5 | | 2.0 | | |
| Cubic beside `ocean-500` | 1.3 | | 8.0 | | 9.7 |
| Cubic on the producer's line | 84 | 2 % | 73 | 5 % | |
| `slow-disks` | 1,503 / 1,773 | | 2,842 / 3,005 | | 1,496 / 1,618 |

For the ocean, the site and the slow node the namespaces' times are those of the nodes behind the bottleneck, and the lab's those of all.
Their drops are the producer's or the bottleneck's, and the lab's those of its worst queue.

Every case that was bad there is bad here, and most times are within a third. The differences:

- **The deepest collapses are milder.** Where nine tenths of deliveries were missing 10 s after the last block, the lab has them 3 to 22 s late.
  We have not found out why. A collapse feeds on itself, and the simulator and the devnet differ as much from each other.
- **Pings fare worse**: 11 and 71 % are lost on the two oceans, against 9 % on the narrower. The lab's queues are limited in time, and
  drop a small packet as readily as a large one. The namespaces' were limited in bytes.
- **The simulated disk** waited for every early sync, where the real one skipped most of them. [Both have changed since](storage.md#slow-disks), and now agree.
- **Short of CPU**, forty simulated nodes on eight cores receive 1.29 times the block, where real ones on shared machines received 1.58.
  An equal share of the cores is kinder than a real scheduler, so judge that case in the devnet.

The cases that had been simulated before gave much the same again: at 200 Mbit/s a p99 of 845 ms when told and 1,803 when not, half the deliveries lost at
1.2 times the load, and 1.37 times the block received with reordering against 1.22 without.

## Reading the two promises

`stable` speaks of the most that a mesh can carry, which no record says. The raw rate of the lines cannot be reached, and `lean`'s 1.4
would excuse too much. We took what a mesh at ease receives, `1.15 + loss / 2` times the block, which fits the measured 1.15, 1.19, 1.22
and 1.27 at 0, 5, 20 and 30 % loss. A client that is told to wait no longer shows how fast it wanted to publish, so a backlog is not
found from the rate of calls. It lasts while each block is offered before the last could have got through.

At `1e70e82` no mix among the first 200 of edition 1 and 150 of edition 2 broke either promise. Of the first 100 of edition 3, 81 broke
`polite` and 10 `lean`. Even nodes that are told their caps broke `polite` behind policers of 128 kB at 150 to 1,000 Mbit/s, which dropped 11 to 26 %.
