# 3,000 real nodes at full size

**At `9de79311` the main job failed: the p99 was 1,785 ms, and 16 % of deliveries were late.** The simulator had said 770.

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

**The answer is no: the p99 fell to 0.92.** 298 real nodes ran on 100 machines of the same kinds, six of them hostile, with 20 blocks a run. The rows are in the order of the runs.
Each pair had the same places for its hostile nodes. The first run met cold memory, and the last had a profiler on four machines.

| Build | p50 | p99 | Max, ms | Received / block | Most sent | Node's CPU, ms | Datagrams, out + in | Broken |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `945eea52` | 880 | 1,178 | 1,370 | 1.30 | 2.54 | 240 | 13,405 + 8,660 | |
| `9de79311` | 972 | 1,344 | 2,769 | 1.38 | 2.73 | 271 | 14,593 + 9,337 | `on-time`, `recovers` |
| `945eea52` | 875 | 1,122 | 1,683 | 1.30 | 2.56 | 234 | 13,599 + 8,648 | `on-time`, `recovers` |
| `9de79311` | 950 | 1,179 | 1,614 | 1.38 | 2.83 | 260 | 14,496 + 9,280 | |
| `945eea52` | 875 | 1,109 | 1,248 | 1.31 | 2.65 | 232 | 13,251 + 8,696 | |
| `9de79311` | 952 | 1,181 | 1,325 | 1.39 | 2.66 | 261 | 15,197 + 9,421 | |
| `945eea52` | 866 | 1,060 | 1,305 | 1.30 | 2.50 | 228 | 13,090 + 8,624 | |

The new build was `efc5e6b6` with the one line of `945eea52`. In its broken run, two nodes of one machine were late on two blocks. In each run the host took a third to a half of some machine's time.

- The node's CPU fell to 0.89, its datagrams to 0.92, and the tunnel's process from 574 to 520 ms a machine. The p50 fell to 0.92, so time still follows the machine's work.
- The old producer never sent over 2.9 times the block here. So 300 nodes do not show the second cause, and say little of its cure.
- On one fast machine the packet threads spent 58 % of their time in our code, and 38 % in the kernel. The tunnel and its kernel workers took nine tenths as much as they did.
- The median relay sends 700 to 1,200 datagrams more than 30 % loss and what it receives would explain. **None is lost:** over all machines, 0.6999 of those sent were received, in three runs.
  We had compared two medians. In the run with 13,251 the excess is 830. Of those, 460 make up for the six hostile nodes, which took in 20,000 each on average and sent 4,200.
  The median relay sends 230 more than the mean one, since those at the map's edge send little. And the mean one receives 95 more than the median, which takes 140.

## The same question, with less surplus and a ledger

Relays now send less surplus, and leave a parent after one strike. Real starved relays stall in ways that simulated ones do not, so a ledger may convict the honest there,
and only a tunnel shows what fewer datagrams gain. Is the p99 of 298 real nodes now 0.7 of `9de79311`'s, or at least no worse than it was? The machines and the method are as above.

**It is 0.96, so nothing was gained.** The rows are in the order of the runs, and the first met cold memory.

| Build | p50 | p99 | Max, ms | Received / block | Most sent | Node's CPU, ms | Datagrams, out + in | Broken |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `2ce0388e` | 919 | 1,218 | 1,425 | 1.30 | 2.50 | 259 | 13,317 + 8,660 | |
| `9de79311` | 1,001 | 1,269 | 1,619 | 1.39 | 2.71 | 274 | 14,603 + 9,351 | `on-time`, `recovers` |
| `2ce0388e` | 935 | 1,152 | 1,329 | 1.29 | 2.47 | 254 | 13,134 + 8,593 | |
| `9de79311` | 998 | 1,248 | 1,352 | 1.40 | 2.79 | 276 | 14,134 + 9,452 | |
| `2ce0388e` | 949 | 1,182 | 1,406 | 1.29 | 2.52 | 259 | 13,222 + 8,586 | |
| `9de79311` | 981 | 1,180 | 1,428 | 1.41 | 2.68 | 272 | 14,867 + 9,500 | |

- The ledger set off no storm: the bytes are as they were, and every promise held in all three runs.
- The node's CPU is 0.94 of the old one's, where it was 0.89, and the p50 0.94 for 0.92. Datagrams stayed at 0.91. These are other machines, and `945eea52` did not run on them,
  so we cannot tell whether the node became dearer. [Devnets side by side](last-third.md) showed no change.

## The question for 3,000 real nodes

Three hundred nodes showed neither the producer's storms nor machines as full as those of the first run. Is 0.4.0 on time among 3,000, on machines of the same kinds?
And do the promises hold there through kills, pauses and a partition? Only the full 1,000 machines can say.

**That run has not been made: no more than 500 machines were to be had.** In two rehearsals, 16 nodes on six machines had a p99 of 1,173 and 1,181 ms over four blocks.
Among 300 crowded simulated nodes, seeds 4701 to 4705 had 1,341, 1,379, 1,407, 1,328 and 1,443 ms at `d5b886c6`, and sent at most 2.6 blocks. The third and fifth broke `on-time`.

## The question for 1,500 real nodes

Half the machines can still say what 100 could not. Do 0.3.0's storms at the producer show among 1,500 nodes, and are they gone in 0.4.0? Is 0.4.0 on time there,
and how fast does its p99 grow with the mesh? Do the promises hold through kills, pauses and a partition? The machines are of the same kinds and shares, and both builds run in turns.

**The p99 is under 1.5 s, but `on-time` breaks in every run, and 0.4.0 takes 0.93 of 0.3.0's time.** 1,499 real nodes ran on 500 machines, 31 of them hostile, with 45 blocks a run.
The rows are in the order of the runs, and the first met cold memory. Each run had 66,060 deliveries.

| Build | p50 | p99 | Max, ms | Over 1.5 s | Received / block | Most sent | Node's CPU, ms | Datagrams, out + in |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `113973e5` | 1,089 | 1,364 | 2,819 | 151 | 1.31 | 2.73 | 255 | 12,974 + 8,685 |
| `9de79311` | 1,094 | 1,320 | 2,055 | 67 | 1.43 | 2.92 | 278 | 14,714 + 9,712 |
| `113973e5` | 1,003 | 1,251 | 7,302 | 76 | 1.31 | 2.73 | 240 | 13,064 + 8,677 |
| `9de79311` | 1,103 | 1,339 | 2,647 | 143 | 1.44 | 2.97 | 274 | 14,799 + 9,731 |
| `113973e5` | 1,024 | 1,243 | 4,619 | 53 | 1.32 | 2.68 | 242 | 13,091 + 8,692 |
| `9de79311` | 1,087 | 1,387 | 7,099 | 103 | 1.42 | 2.88 | 269 | 14,633 + 9,614 |

- `on-time` is also judged for each node and continent, and `recovers` breaks with it. In the new build's runs 12, 6 and 6 nodes were late on four blocks or more. They sat on 5, 2 and 2 machines,
  whose hosts took 9 to 41 % of their time, and whose sockets overflowed. In the first run Oceania and South America had a p99 of 1,535 and 1,562 ms. One run of `9de79311` also broke `cut-off`, by 27 ms.
- **The old producer had no storm here either,** and the machines were 60 % busy, against 70 % in the run of 3,000. So these runs do not show that 0.4.0 cures that run.
- From 298 to 1,499 nodes the median p99 grew from 1,182 to 1,251 ms, on other machines.
- Peak memory was alike: 137 MiB at the median, and 253 to 268 at p99.

### With faults

A seventh run, of `113973e5`, had 55 blocks. A sixth of the nodes were killed, and a third of those lost their disks. A tenth were paused. Asia and Oceania were cut off for 12 to 30 s,
since the cut and the cure each took up to 10 s to reach all machines. Then the producer was killed.

`right-bytes`, `once`, `clean`, `cut-off`, `fair` and `catch-up` held, and all 55 blocks were confirmed. The slowest of 1,865 recoveries took 56.7 s.
**`on-time` and `recovers` broke badly.** The p99 was 3.7 s, and 18 s in the two continents that had been cut off. The other three had 1,393 to 1,415 ms.
For a block published 22 s after the cure, a tenth of the returning nodes still needed 5.8 s or more. [A starved node now catches up more slowly](starved-catch-up.md).
