# What crowded machines spend, and which rules can change it

**On 24 real machines the defaults take 0.91 of 0.5.0's p50, 0.73 of its p99 and 0.83 of its CPU. The aims of 0.75 for the p50 and 0.6 for the CPU are missed.**
The switch `lean` takes another 3 % off the p50 and 4 % off the CPU. No rule that we tried takes more, because the machines are full of work that goes by the piece and the datagram.

All figures are real: 137 nodes on 24 virtual machines of four cores, 4 hostile, 8 MiB every 2 s, 30 % loss. Each table is from one set of machines, and sets differ by half in speed.
The processors had IFMA, and nodes ran with `RHIZOME_KERNEL=avx2` except against 0.5.0.

## The questions for 24 machines

1. A relay there receives more datagrams than a simulated one. Which rules send the difference? One machine does not show it.
2. Is the tunnel's one thread the bottleneck while a block passes, or are the cores?
3. Which rule, changed by itself, turns into time?
4. What do [hashed leaves](cheap-leaves.md) gain, and [shedding load](slow-machines.md) beside machines that lose half of their time?
5. What does all of it gain against 0.5.0?
6. Does `slack` lengthen the tail when no fault strikes?

## Against 0.5.0

Three runs of 12 blocks each, in turns. The build is `09588eec`, with frame pointers and one unused knob.

| | p50, ms | p99, ms | Max, ms | A relay's CPU, ms | Datagrams, median | The host took, % |
|---|---|---|---|---|--:|---|
| 0.5.0 | 1,263, 1,083, 1,052 | 2,065, 1,764, 1,984 | 4,028, 1,956, 5,769 | 402, 371, 358 | 22,756 | 20, 12, 16 |
| The defaults | 1,103, 983, 980 | 1,579, 1,410, 1,443 | 1,652, 1,643, 1,738 | 334, 309, 298 | 20,539 | 19, 11, 13 |
| `lean` and `slack` | 1,000, 1,040, 1,033 | 1,607, 1,812, 1,474 | 2,681, 2,124, 1,797 | 303, 312, 304 | 20,161 | 14, 15, 16 |

**All nine runs broke `on-time` and `recovers`.** In the two that we looked into, the slowest deliveries were on a machine whose host took 58 %.
**The two switches together were no better than the defaults, and their tail was worse.** `lean` alone is a gain, as below, so we played `slack` by itself on quicker machines, at `60b1f07d`:

| Four runs each, in turns | p50, ms | p99, ms | The host took, % |
|---|---|---|---|
| `lean` | 818, 774, 781, 796 | 1,151, 999, 1,361, 1,044 | 8, 5, 6, 6 |
| `lean` and `slack` | 823, 799, 817, 808 | 2,000, 1,308, 1,207, 1,096 | 10, 6, 7, 7 |

**With no fault, `slack` costs about 3 % at the p50, and its tail is no better.** Two runs of each broke `on-time`. An earlier build of it [helped beside hogs](slow-machines.md), and lacked the rule on silent parents.
Which of its rules costs the time is not traced. That needs an answer before it goes on.

The defaults' median run had a limit of 619 ms: the tunnel's 5.6 µs for each of a machine's least datagrams, and 144 ms to the farthest region.

| Relays that had, ms | Half | 90 % | The last |
|---|--:|--:|--:|
| The header | 94 | 159 | 187 |
| Half of their generations | 614 | 731 | 916 |
| Enough | 950 | 1,119 | 1,302 |
| The block, at the client | 978 | 1,149 | 1,369 |

Until 90 % had the block, a machine spent 23 % in the nodes' code, 12 % in their system calls, 24 % in its network, 1 % waiting for the disk and 27 % idle. Its host took 12 %.
The slowest 1 % sent a sixth as many datagrams as the faster half, and waited for a core twice as long.

## The bottleneck is both

We profiled whole machines, and logged every run of pieces at both ends.

- **On a quick machine the tunnel's thread is 90 to 100 % busy for 750 ms,** with a third of a core idle. On a slow one the cores are full. Trees move load from the slow to the quick until both are.
- The producer is done after 400 ms. The median relay completes generations at 1.8 times its pace, so the time is about 270 ms plus the work.
- Queues on the way are short: 10 to 20 ms for the median run. The waits are in the relays' own uplinks, where a leaf's burst waits 250 ms at the 90th percentile.
- What a node can choose about its socket costs the tunnel under 3 %.

| A relay's CPU for a block, with `lean` | ms of 306 |
|---|--:|
| Sending: the kernel, then mixing, then sealing | 47, 20, 10 |
| Receiving: the kernel, then intake, then opening | 17, 16, 7 |
| Checking pieces, and parsing commitments | 46, 16 |
| Decoding, restoring and hashing | 17, 9, 2 |
| Timers and reviews, feedback, vouchers | 29, 9, 5 |
| Sleeping, and all else | 56 |

| A relay's datagrams for a block | Received | Sent |
|---|--:|--:|
| Pieces that it needs | 5,918 | |
| Beyond a generation's rank, from its one sender | 385 | |
| The same, where there was a second sender | 275 | |
| After it had enough | 160 | |
| In generations that it never completed | 165 | |
| All pieces | 6,936 | 10,976 |
| Feedback, manifests, adverts | | 674, 580, 230 |

## Knobs by height

Two runs of one build differ by 10 %, which hid every earlier trial. So [this patch](../prototypes/knobs-by-height.patch), against `2e3148cc`, lets **a block's height choose the variant**.
One mesh then plays a dozen variants in turns, 9 to 12 blocks each, and we take out the host's share by a regression. The standard error of a p50 is 5 to 20 ms. Trees and scores are shared, so this cannot test those.

Each row is the change against the same run's unchanged blocks, whose p50 was 859 to 1,260 ms.

| By itself | p50, ms | CPU, ms | Datagrams |
|---|--:|--:|--:|
| **Thinner bursts:** a repair costs at most 3 pieces | +61 | +12 | +230 |
| The same with 1 piece | +167 | +35 | +580 |
| Fatter bursts: at least 10 for a leaf | −4 | +5 | +360 |
| At least 30 for a relay | +8 | +5 | +570 |
| At least 15 and 100 | −16 | +1 | +1,400 |
| One copy of a manifest | +17 | +3 | +190 |
| No top-ups, and 150 ms more patience | +9 | +5 | −240 |
| Half the feedback, with no repeats | −27 | −1 | −70 |
| A third of it | −8 | +3 | +570 |
| Parity times 0.5, or 1.8 | +3, or −6 | −4, or +4 | −220, or +360 |
| The uplink serves generations in their order | +13 | −3 | −150 |
| The producer sends 1.6 times more slowly | +50 | −3 | −480 |
| Relays expect the block 1.7 times more slowly | −9 | −9 | −750 |
| The same by the pace that they measure | −2 | −3 | −630 |
| A tick of 8 ms; of 12 ms | −24; −23 | −10; −15 | −60; +370 |
| The block's end begins at 32 generations lacking | −4 | −4 | −200 |
| And a tick of 10 ms, with half the reviews | −37 | −13 | +300 |
| Joined runs of up to 64, and no change of parents in mid-block | −2 | −6 | −270 |
| No stairs, so that nothing is recoded early | −12 | −6 | −40 |

**We had guessed that thin bursts would pay where the machines are full. They are the worst of all:** a short run costs a relay's whole subtree more runs, checks and second senders.
Everything else lies on a plateau. What one rule saves, another sends.

## What `lean` has

- **Periods stretch with the block's pace,** up to 2.5 times: the tick, the wait for a batch, reviews, and feedback up to twice. The last 32 generations are not stretched.
- **The end of a block is judged by what is lacking.** The quickest stripe used to end it halfway, so half of a crowded block had ticks of 2 ms and no wait for a batch.
- **The schedule stretches too,** up to twice, by arrivals alone. Timeouts by the producer's pace had moved requests that were only queued.
- **A relay that waits for a core prices a repair at 6 pieces at least,** and at 20 for a child that relays.
- **Runs share a send again.** The short head's first byte had made them look like frames of different kinds.

| Twenty blocks each, by height, with `slack` | p50 | p90 | p99, median | CPU, ms | Datagrams |
|---|--:|--:|--:|--:|--:|
| Without | 1,037 ± 10 | 1,220 | 1,405 | 334 | 19,591 |
| With `lean` | 1,010 ± 6 | 1,186 | 1,315 | 320 | 19,419 |

The first two and the last gained nothing by themselves on the quickest set of machines, at 859 ms, and cost 560 datagrams. That is why the other two are there.
Since [it met the fault tests](seeds-of-slack-and-lean.md), nothing stretches at a node with cores to spare. An attacker that slows a block can still stretch a crowded victim's timeouts, by up to 380 ms at the target load.

**One change needs no switch.** Each upkeep weighed the witnesses' vouchers a dozen times, with a search of a tree for each member. Those functions took about 7 ms a block in one release profile, and 3 in one after the change.
A build without whole-program optimisation had shown 33, and other peaks that were not real. Profile the build that ships.

## What stands in the way

Two thirds of a relay's CPU, and all of the tunnel's, go by the piece or the datagram. A relay handles 1.4 times the least datagrams, and each rule that trims those costs as much in repairs.
The largest items left are the kernel's 64 ms and the curve's 62, and [leaves that skip the curve](cheap-leaves.md) gained nothing. So we expect no more than a tenth from further rules.
The tail is another matter: it belongs to machines that have lost half of their time.
