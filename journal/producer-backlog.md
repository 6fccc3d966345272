# A producer's backlog after a crash

**A block that is sent again gets a new life and a new clock, and a backlog among crowded relays keeps its parity.** In simulation the half-sent block now needs at most 1.7 s from the restart, where it needed up to 4.2.
**The blocks behind it still take over 2 s by their client's clock.** The first waits for the witnesses, and each of the others for the block before it. At full size these rules showed no gain.

## The problem

Among [2,965 real nodes](full-size-0.6.md#with-faults) the producer was killed 0.16 s into block 41, and started again 2.8 s later. Its client puts each block as soon as the one before is signed. A block's clock starts at its first call, even if that is refused.

| Block | 41 | 42 | 43 | 44 | 45 | 46 |
|---|--:|--:|--:|--:|--:|--:|
| First call, s after the restart | −2.96 | 0.47 | 2.34 | 3.23 | 5.04 | 7.04 |
| Sent at | 0.4 | 2.1 | 3.1 | 4.0 | 5.1 | 7.1 |
| **Real, at the median, s** | **5.14** | **2.85** | **2.10** | **2.46** | **1.43** | **1.18** |
| The least in order (calculated) | 4.15 | 2.74 | 1.77 | 1.78 | 1.13 | 1.13 |
| The least if each gives way to a newer one (calculated) | 4.15 | 4.5 | 1.13 | 1.14 | 1.13 | 1.13 |

A calm block takes 1.13 s there, of which 0.9 fill the machines. The producer had links again after 0.3 s, and the relays lacked three quarters of block 41. Both rows take the wait for the witnesses as it was.

**We kept the order.** The promises owe none of the first four blocks, and a chain can use none before the one below. Nor can a node tell an owed block from a new one.
So in a long backlog each block would displace the one before, the producer would sign them all at once, and `stable` would break.

## Where the time went

This is from the real producer's trace and the machines' counters. The simulator shows the same, with 49 nodes, three relays on two cores, and AVX2's costs.

| Suspect | Finding |
|---|---|
| The half-sent block's repair | **1.0 s.** The block was sent again at an age of 3.4 s. Relays ignored the new age, since it was still live there. At 4 s it became an old block, and the tunnels fell from 75 to 60 % busy. In simulation such a block then gave way to the whole backlog, unless a late link happened to bring its header once more. |
| The same, after a longer absence | 0.3 s, simulated. A block's clock stands still while its node waits for a core. The waits of the first life held the second clock at zero, and the producer sat idle for 0.7 s. |
| No parity in a backlog | **0.3 s for block 44, and as much for block 45 behind it.** The median relay needed 390 ms for the last tenth of block 44, and 100 for that of any other. The producer sent over 200 second copies. |
| The witnesses | Block 42 was refused until 2.1 s after the restart: 0.3 s to start and link, 0.75 s to hear all 64, 0.5 s for each of [two more rounds](numbered-starts.md), and the client's pauses of 0.25 s. Those rounds guard against a second block at a height, so we left them. |
| Blocks that share the cores | No. From block 42 on the tunnels were 70 to 82 % busy, as in a calm block, and blocks 43 and 44 began only 0.2 and 0.4 s before the median relay had the last. |
| Cold rates and trees | No. The uplink began at 290 Mbit/s, and the trees brought as much of block 42 as of a calm one. |

## The rules

- A header revives a block that is still live, if it dates the block 2 s later and fewer than 32 generations have come in the last second. That counts as the block's one second life.
- A second life begins with no waits for a core on its clock.
- A backlog drops its parity only if the neighbours' socket lag is not what [narrows the window](slow-machines.md#the-rules).

## What each gains

All are simulated. The producer is killed 0.17 s into a block. Cells are the seconds from its restart until the median relay has that block, on three seeds.

| Down for | Before | Now | Now, and the patch below |
|---|---|---|---|
| 2.5 s | 1.08; 0.91; 0.98 | 1.32; 0.96; 1.24 | 1.17; 0.92; not run |
| 3.1 s | **2.35**; 0.97; 0.97 | 1.53; 1.17; 1.21 | 1.19; 0.96; 1.14 |
| 3.5 s | **2.09**; 1.03; 1.00 | 1.11; 1.19; 1.24 | 1.06; 0.94; 1.05 |
| 4.5 s | 1.44; 1.46; 1.44 | 1.17; 1.32; 1.34 | 1.12; 0.96; 1.22 |
| The next block by its own clock, as a mean of twelve runs | 2.3 | 2.4 | 2.5 |

**So the early revival costs 0.2 s where the first life would have sufficed, and saves a second or more where it would not.** The real run was of the second kind.
With a backlog behind it, the unrevived block took 4.2 and 4.7 s to the last relay in two runs. The new clock alone gives the row for 4.5 s.

| `crowded/backlog.toml`, seeds 1 and 2 | Without parity | With it |
|---|---|---|
| From the median relay to the last, in the worst block, s | 1.61; 0.58 | **0.39; 0.37** |
| A block's time from its signing, over a calm one's | 1.21; 1.19 | 1.12; 1.16 |
| The eighth block is at the median relay, s after the restart | 9.07; 9.12 | 9.26; 9.48 |

## What failed

One run each, with the producer down for 4.5 s, where the block took 1.44 s, or 1.17 with the new clock.

- **Waiting 300 ms for the trees** before the block is sent again: 1.75 s, on the old clock.
- **Following a new parent at any time, and forgetting the old requests:** 1.17 s, so nothing.
- **Pushing the block unasked, with trust in the first hops:** 2.93 s.
- **Reviving only a block whose ranks have stood still** for 300 ms or 1 s revived few nodes or none. Peers go on exchanging parts of incomplete generations for seconds.
- **A window twice as narrow** among crowded relays changed nothing clear on two seeds.

## The other faults, with these rules

The build is `1ad98b49`. Two simulated runs in which no block is sent again, one calm and one with deaths, gave the same reports before and after the change.

| Simulated, on five seeds that no trial had used | p99 at connected nodes, s | Late | Slowest catch-up, s |
|---|---|--:|--:|
| 24 of 49 are cut off for 20 s | 1.27, 1.23, 1.28, 1.30, 1.22 | 0 of 4,222 | 27 |
| A sixth of 61 die | 1.33, 1.21, 1.26, 1.31, 1.20 | 0 of 2,070 | |
| Kills, pauses and the cut together | 1.27, 1.33, 1.30, 1.37, 1.21 | 4 of 4,657 | 27 |

No promise broke. Five other seeds of each on `a8caaca5` had p99s of 1.20 to 1.36 s, and in one a node took a [thirteenth peer](bugs/k09-more-than-twelve-peers.md).

| Real processes, on four cores of a busy machine | |
|---|---|
| A filter drops large datagrams on one of two lines | 0 of 12 blocks are late |
| Packets are overtaken by 60 ms | Relays receive 1.17 times the blocks, in 0.52 s at the median |
| A node catches up on a disk of 100 requests a second | Live blocks take 0.95 s at the median, and 1.03 at worst |
| Sixty slow readers | The validator waits up to 0.03 s |
| A relay on two cores, MB/s: after a calm start | 118, 79, 93, 94, 87, 84, 67, 159 |
| The same after a busy one, in turns | 89, 79, 68, 78, 78, 150, 153, 119 |

The first four are one run each. The last two have medians of 90 and 84, but other work shared the cores, and three pairs of eight are under 0.8.

## What is left

- The producer's neighbours still spare it for up to 0.8 s, as if the trees were bringing the block. We aimed at 1.5 s from the restart to the last relay, and a further run took 1.71, where it had taken 1.32.
  [A patch](../prototypes/resent-from-the-producer.patch), against `4027e107`, has that test, and lets them ask at once. The run then takes 1.53 s. But the next block took 2.7 to 3.4 s in four runs of thirteen, and we did not trace why.
- The witnesses' rounds now decide when the backlog begins. While they last the mesh has time to spare.
- [A backlog's blocks are late](bugs/k07-backlog-after-a-pause-is-late.md) for a client that puts each as soon as the last is signed. Each waits about 1 s for the one before, and then takes its own 1.1.

**At full size the change showed no gain.** [The run](full-size-release.md#with-faults) had a backlog as slow as before or slower, beside the end of a partition.
