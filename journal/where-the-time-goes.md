# Where the time goes at full size

**2,965 real nodes of 0.5.0 (`a8bd9de4`) had a p99 of 2,155 ms. The promise is 1,500, and their machines could not do it in less than about 750.
The machines were busy and seldom waited, so each must be given less to do:** fewer datagrams first, and cheaper receiving.

These figures were taken before any of the work on 0.6.0, and chose that work. They are real, and each is from one run.
A first draft of the scripts gathered them. `scripts/machines.py table` now prints such a table [from any run](../docs/testing.md#runs-on-many-machines).

## The run

We could not get 1,000 machines, so the nodes ran on 500 virtual ones of four cores. 484 held six relays each, and the other 16 held the producer and 60 hostile nodes.
The network had [five regions](machines.md), 30 % loss and an MTU of 1,500. Each node kept to 300 Mbit/s. There were 25 blocks of 8 MiB, one every 2 s.
No machine had AVX-512, and the median one lost 7 % of its time to its host. All 72,625 deliveries had the right bytes, once.

## The time, and the limit

| | ms | How it is counted |
|---|--:|---|
| The lines' limit | 470 | One copy at 300 Mbit/s through 30 % loss takes 320 ms, and the farthest region is 145 ms away. |
| **The machines' limit** | **750** | A node receives at least 5,794 datagrams and sends 8,277. Those of all six nodes pass one thread, the machine's tunnel, which takes 7.1 µs for each when busy. That is 600 ms, and the 145 come on top. |
| The p50 | 1,429 | 1.9 times the limit |
| **The p99** | **2,155** | 2.9 times the limit |

## The phases

Each row but the last is the median block's. Times are in ms from the publish call.

| Relays that had | Half | 90 % | 99 % | All |
|---|--:|--:|--:|--:|
| The header | 102 | 172 | 206 | 666 |
| One generation | 157 | 243 | 290 | 727 |
| Half of their generations | 875 | 988 | 1,258 | 2,347 |
| 90 % of them | 1,290 | 1,422 | 1,700 | 3,800 |
| Enough | 1,375 | 1,507 | 2,011 | 12,207 |
| The block, restored and hashed | 1,388 | 1,519 | 2,057 | 12,247 |
| The block on disk, and at the client | 1,419 | 1,555 | 2,204 | 12,608 |
| The same, over all 25 blocks | 1,429 | 1,638 | 2,155 | 28,342 |

Gathering the generations takes 1.2 s of the median's 1.4. The long tail is 11 s, but all except 0.65 s of it belongs to the last hundredth.

## What the machines did until 90 % had the block

| The mean machine | Core-ms | Share |
|---|--:|--:|
| Computing: the nodes' own code | 1,741 | 26 % |
| The nodes' system calls, for sockets, sleep and the disk | 798 | 12 % |
| Sending and receiving: the tunnel and the kernel beneath it | 1,941 | 29 % |
| The clients and the probe | 115 | 2 % |
| Taken by the host | 641 | 10 % |
| Waiting for the disk | 39 | 1 % |
| Waiting for the block: idle, mostly for the first 200 ms and the last 300 | 1,315 | 20 % |

Between 300 and 1,200 ms they were 93 % busy. A node's packet thread ran for 19 % of the time, and spent 43 % waiting for a core.
One block cost a relay 454 ms of CPU. It also sent 13,759 datagrams and received 8,997, which is 1.6 times the least, and the machine's network took 15 µs for each, or 340 ms.

## Why the last were last

**They were on slower machines.** Four machines had half of the slowest 1 % of the deliveries. It was not more work, since their nodes relayed little, and the run had no fault.
So the p99 is set by what it costs to *receive* a block.

| The host took | Machines | p50 | p99 | Max, ms |
|---|--:|--:|--:|--:|
| 3 to 8 % | 330 | 1,409 | 1,777 | 3,575 |
| 8 to 15 % | 95 | 1,449 | 1,869 | 3,955 |
| 15 to 35 % | 44 | 1,527 to 1,585 | 2,217 to 2,453 | 4,182 |
| More | 11 | 1,954 | 14,351 | 28,342 |

Even the first row misses the promise, so curing the tail alone would not do.

## Work decides, and not the depth of the trees

The same nodes then carried five blocks of each smaller size. Hops, flight and holding are means over one or two blocks.

| Block | p50 | p99 | Hops | In flight, ms | Held at each relay, ms | Generations pulled |
|---|--:|--:|--:|--:|--:|--:|
| 8 MiB | 1,429 | 2,155 | 5.5 | 116 | 100 | 20 % |
| 4 MiB | 926 | 1,389 | | | | 18 % |
| 2 MiB | 627 | 893 | 5.4 | 114 | 35 | 14 % |
| 64 KiB | 284 | 456 | 4.8 | 103 | 10 | 2 % |

Half the work per block would about keep the promise. Some of that work has nothing to do with blocks: an idle node took 70 ms of CPU in 2 s, and exchanged 600 datagrams a second.
With their network, six idle nodes cost a quarter as much as six busy ones.

## With faults

A second run had 60 blocks and `lay-out --faults`. Its p99 was **4,389 ms**. It broke `on-time` and `recovers` and nothing else, and the slowest of 3,694 recoveries took 44 s.
The times here are each block's median at the nodes that no fault touched.

| | ms | Machines busy |
|---|---|--:|
| Calm | 1,330 to 1,410 | 67 % |
| A sixth of the nodes are killed in mid-block | 1,367; 1,413 | 68 % |
| They come back after 10 s, a third with empty disks | 1,557; 2,010; 1,756; 1,507 | 92 % |
| Asia and Oceania come back after about 10 s | 1,642; 1,632; 1,591; 1,690 | 87 % |
| The producer restarts, with a backlog | 3,727; 2,885; 4,445; 4,209; 2,207; 1,690 | 95 % |

Deaths are nearly free, and returns slow everybody, because old blocks get the same cores as live ones. In Asia and Oceania those four blocks took 4.6 to 6.5 s.
The cut and its cure each needed up to 15 s to reach every machine, so the first of the four may have met some of the cut.

## Cheaper stand-ins

- **24 such machines,** with 137 nodes, are busy in the same way, and had a p50 of 1,080 to 1,270 ms. Their speed differs by half between days, so only builds that ran in turns on the same machines can be compared.
- **One quiet machine hides the problem.** Among 40 real nodes, 0.5.0 had a p99 of 721, 735 and 748 ms, and 0.1.0 (`b20fbf1`) had 695, 706 and 749. Their CPU for a block was 288 to 311 ms, and 373 to 387. The limit there is 453.
- **The simulator hid it too,** since it gave each node its own cores and charged nothing for the network. A scenario's `machines` now models both, and `scenarios/profiles/stand-in.toml` has this shape.
  Its first draft ran on one thread, and let a machine's nodes take their turns out of order. Now a machine is one actor of the engine, so runs are parallel and exact.
  It lacks the tunnel's single thread, and hosts that take a third of a machine, so it says nothing of the long tail.
