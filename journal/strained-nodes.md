# A strained node is served early, and works in strides

**A node that is much slower than its fellows now asks for its generations as early as a relay does. Beside a hog that takes 85 ms off 1,520, and costs the others up to 20 ms and 450 datagrams.**
The switch `strides` takes off another 35 to 60 ms. Fewer frames, other bursts and hints to the scheduler gained nothing.
**No whole run on 24 machines has shown a gain at the p99.** Both changes are now the default, and [have run at full size](full-size-release.md).

## The question for 24 machines

[At full size](full-size-0.6.md) the p99 belongs to machines whose hosts take over half of their time, and which already relay nothing. Which rules make a block cheaper or earlier there?
Half of their work is their tunnel's, which one machine cannot show.

All figures are real, of 137 nodes with 8 MiB at 30 % loss. Four of the 24 machines had a hog of real-time priority on each core for 62 or 66 % of the time, which also swept the caches. Their nodes then took about as long as those at full size whose hosts took 50 to 60 %.
[A block's height chose the variant](real-waste.md#knobs-by-height), by [this patch](../prototypes/strained-knobs.patch) against `ec79e01f`. A variant has 10 to 20 blocks, and the standard error of a mean is 16 to 30 ms. Differences are against the same run's unchanged blocks.

## We had guessed that they lack cycles. They lack an early start

A hogged machine can take in 6,000 datagrams in 100 ms. It got 3,600 at 400 ms, and its peak only at 900. A relay serves the longest way first, so a node with no subtree gets everything last, and then has the most to do.

| Served earlier by | Hogged nodes, ms | The others |
|---|--:|--:|
| 100 ms, at the last hop | −78 | +3 |
| 200 ms, in three runs | −95, −112, −95 | +13, +4, +7 |
| 500 ms | −71 | +42 |
| 450 ms for the first generation, falling to 50 for the last | +5 against 200 ms | +13 |
| **150 ms, added to the delay that the node advertises for its subtree** | **−83, −84** | **−20, +3** |
| 100 ms in each way | −129, −90 | −31, +11 |

The last hop would have to judge who is slow. The advertised delay needs no new rule, reaches the relays above too, and gives a liar nothing that it lacked. So we took that, from a strain of 5 and for large blocks.

## Strides

Nobody waits for such a node, so it need not react soon.

| By itself | Hogged nodes, ms | Their CPU, ms of 170 | From enough to the client, ms |
|---|--:|--:|--:|
| A tick of 16 ms; of 32 | −6; +7 | −5; −1 | −4; +2 |
| A third of the upkeeps, in two runs | −36, +15 | −6, −5 | −9, +4 |
| Jobs stay on the packet thread for 50 ms of a turn | −25 | −5 | −9 |
| Restoring and hashing stay there too | −12 | +2 | −19 |
| The last two, a tick of 20 ms, and checks in series | −35 | −3 | −24 |
| The first four together, without IFMA, where the CPU is 211 ms | −61 | −19 | −12 |

No part stands out of the noise, but their sum does. The switch has those four, with half of the upkeeps in place of a third, so that none comes later than at an idle node.

## Whole runs

Three runs of 20 blocks each, in turns, without IFMA.

| | Hogged nodes' p50, ms | The others' | p99 of all |
|---|---|---|---|
| `232677db` | 1,451; 1,424; 1,493 | 1,076; 1,055; 1,065 | 1,759; 1,738; 1,963 |
| `6ab0926b`, which serves them early | 1,321; 1,414; 1,401 | 1,081; 1,079; 1,084 | 1,832; 2,163; 1,811 |
| The same with `strides` and `reports` | 1,319; 1,308; 1,310 | 1,079; 1,052; 1,048 | 1,907; 1,885; 1,729 |

**The hogged nodes' median falls by 140 ms, and the p99 does not fall at all.** Here that is the slowest twentieth of their deliveries, which has two other causes.

- **The first block** took them 1,650 to 1,890 ms in every run, since no node is strained until it has carried one.
- **One machine in Asia** had a median of 1,370 to 1,770 ms in all three builds. In its worst runs its host took 5 to 8 % beside the hog, though once only 1 %.

We tried to foretell the strain from the lateness of an idle node's timers, which at full size followed the host's share. [That patch](../prototypes/foretold-lag.patch), against `e8c33b81`, gained nothing.
The first block took 1,626, 1,596 and 1,620 ms with it, and 1,541, 1,542 and 1,606 without, though the hosts took 13 % against 8. We did not check that it made those nodes strained in time.

## What gained nothing

| | Hogged nodes, ms | Datagrams in and out |
|---|--:|--:|
| Half the feedback to parents, and a sixth to others | +37 | +270 |
| A third of the feedback from peers | +29 | +60 |
| No second sender until 24 generations are lacking, in two runs | −23, +41 | +100, +90 |
| Declining what would come up to 200 ms sooner than the rest | +25 | +310 |
| Fatter bursts, at a price of 15; of 60; of 30 for the last 64 generations | −30, −10; +11; +31 | +220, +300; +700; +230 |
| Nobody pulls from such a node if another will do | +45 | −170 |
| The tail's rules last 200 ms longer | +54 | +30 |
| Checks in series | +44 | −230 |
| It weighs a parent's distance six times as much | +29 | +30 |
| At every node: a quarter of the feedback to peers that neither ask nor are asked, and half the upkeeps | −12, +15, −13 | −160, −160, −390 |

The last row saved the other nodes 150 to 540 datagrams and 4 to 12 ms of CPU, and no time.

| Hints to Linux 7.3's scheduler, set from outside | Hogged nodes, ms | The others |
|---|--:|--:|
| Slices of 0.1 ms for the disk's and the API's threads | +24 | +18 |
| Slices of 10 ms for the packet thread and the workers | −41 | +15 |
| Slices of 0.3 ms for the packet thread | −23 | +20 |
| `SCHED_BATCH` for it and the workers | −6 | +12 |
| Nice 5 for those; nice 15 | +21; +39 | +16; +28 |

We had hoped that a tunnel with priority would run without a pause, and that the last 100 ms were waits behind other nodes' packet threads. Neither moved.

## What stands in the way

A hogged node needs 100 ms from its last generation to its client, against 30 elsewhere. Most of that is two syncs in a row, and no priority shortens them. One sync would let a record outlive its bytes.
Beyond that, such a machine is full from 300 ms on. Half of its work is its network's, and the other half has no large part.
