# What crowded machines waste

> The three switches are now the defaults. [A later set of runs](real-waste.md) has their figures, and no worse tail than 0.5.0's.

**On 24 real machines, the defaults take 0.92 of 0.5.0's p50, and with `format`, `thrift` and `quiet` 0.88. The aim is 0.75.** The switches save CPU and datagrams, but their tail is no better than the defaults'.
Neither less parity nor calmer pulls turned the remaining waste into time.

## The questions for 24 machines

1. What do the defaults, and the three switches together, gain against 0.5.0, in turns and three times each?
2. A relay on such machines receives a quarter more pieces than it needs, and far more than a simulated one. Does less parity, or less haste to ask a second sender, turn that into time?

The simulator's shared machines do not show this waste, so only real ones can answer.

## The runs

Real: 137 nodes on 24 machines with IFMA, 8 MiB, 30 % loss, in turns. The build is `892e720b` with [these knobs](../prototypes/calmer-pulls.patch). The host took 7 to 14 % of the cores.
The hostile nodes' machine dropped out after the first round, so **only the first figure of each cell had hostile nodes**. Datagrams are a relay's, in and out, at the median of the runs.

| | p50, ms | p99, ms | A relay's CPU, ms | Datagrams |
|---|---|---|---|--:|
| 0.5.0 | 867, 780, 901 | 1,143, 1,212, 1,292 | 290, 244, 262 | 21,249 |
| The defaults | 797, 828, 768 | 1,034, 1,099, 1,045 | 253, 232, 224 | 20,335 |
| The three switches | 789, 738, 762 | 1,531, 1,138, 1,020 | 229, 199, 204 | 18,896 |
| and 4 % of parity | 753, 829, 789 | 1,011, 1,520, 1,058 | 219, 211, 202 | 18,693 |
| and no parity | 896, 894, 884 | 1,491, 1,453, 1,271 | 224, 204, 206 | 18,357 |
| and calmer pulls, with no hedges | 761, 733, 778 | 1,086, 1,101, 1,567 | 221, 197, 203 | 18,562 |

**The tail needs an answer before the switches go on.** Their first run broke `on-time` and `recovers`, and its slowest delivery took 2,141 ms. The defaults' slowest took 1,195 ms, and 0.5.0's 1,471.
Whether a switch did that, or the host, is not known. Calmer pulls halve the pulled share, to 7 %, and had a delivery of 3,968 ms.

## The waste

With the switches a relay needs 5,918 pieces, and received 7,270 to 7,630. More is wasted where the host takes more.

| Pieces that were not needed | For a block |
|---|--:|
| A sender's burst went beyond the generation's rank | 540 to 600 |
| They came after the node had enough generations | 310 to 490 |
| They lay in generations that were never completed | 210 |
| A second sender sent the same generation | 150 to 240 |

The machines' tunnels also dropped about 550 datagrams for each node and block, or 5.6 %, from full queues. Most pulls top up a generation that the parent had begun.

## What follows

Parity pays for itself even here, so it stays. The machines were a third busy on average, and each block's burst is what queues. What is left to cut is [the cost of each datagram and wake-up](cheap-leaves.md#where-a-nodes-cpu-goes).
