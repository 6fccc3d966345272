# The release at full size

**2,965 real nodes of 0.6.0 have a p99 of 1,580, 1,706 and 1,646 ms, where 0.5.0 has 1,980, 1,925 and 2,374. The promise of 1,500 is missed, and the limit is 643. With faults the p99 is 2,464, against 3,567.**
Nodes on machines that keep half of their time are on time in calm runs, which those of 0.5.0 are not.

## The questions for many machines

1. On 24 machines: what do the release's defaults gain against 0.5.0, in three runs each? Does a producer's backlog come sooner than it did? One machine shows neither the tunnel nor the hosts.
2. On 500: what is the p99 of the release against 0.5.0, in three runs each, and where does its time go? Do early service and strides shorten the tail, which only so many machines have?
3. On the same 500: what do both releases make of the same faults?

## The runs

All are real, on [the same layout as before](where-the-time-goes.md#the-run). The machines had IFMA, and both builds are plain release builds. 0.6.0 is `1ad98b49`, and 0.5.0 is `a8bd9de4`.
The two runs with faults came first, and then these six of 20 blocks, in turns.

| | p50 | p90 | p99 | Max, ms | Late | A relay's CPU, ms | Datagrams out and in | The hosts took |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 1,159 | 1,295 | **1,580** | 4,920 | 1.6 % | 286 | 20,916 | 13 % |
| 0.5.0 | 1,239 | 1,455 | 1,980 | 28,005 | 7.6 % | 344 | 22,942 | 14 % |
| 0.6.0 | 1,160 | 1,303 | **1,706** | 32,176 | 2.3 % | 291 | 20,776 | 16 % |
| 0.5.0 | 1,263 | 1,464 | 1,925 | 5,915 | 7.7 % | 349 | 22,980 | 15 % |
| 0.6.0 | 1,165 | 1,302 | **1,646** | 23,703 | 2.3 % | 285 | 20,667 | 15 % |
| 0.5.0 | 1,267 | 1,504 | 2,374 | 31,226 | 10.3 % | 360 | 23,482 | 16 % |

By the medians 0.6.0 has 0.92 of the p50, 0.83 of the p99 and 0.82 of the CPU. The aims were 0.7 for the p99, and 0.6 for the CPU.
All six runs broke `on-time` and `recovers`. Every block reached every node, with the right bytes. Relays mixed 12 % of their pieces before decoding, where 0.5.0's mixed 31 %.
The median node had 115 MiB, against 99. The most was 232 MiB, and 293 with faults.

Two runs of 0.6.0 and one of 0.5.0 also broke `cut-off`: one or two nodes [served a polluter](bugs/b93-polluter-is-served-late.md) for 15 to 73 ms too long. So did both runs with faults, by up to 82 and 138 ms.

| The host took | 0.6.0: share of deliveries | Their p99 | 0.5.0's p99 |
|---|--:|---|---|
| Under 10 % | 53 to 60 % | 1,339; 1,348; 1,338 | 1,461; 1,475; 1,488 |
| 10 to 30 % | 26 to 28 % | 1,393; 1,397; 1,434 | 1,700; 1,653; 1,744 |
| 30 to 50 % | 10 to 14 % | 1,539; 1,601; 1,658 | 3,062; 2,231; 2,470 |
| 50 to 60 % | 3 to 4 % | 2,003; 2,173; 2,184 | 9,378; 2,930; 8,795 |
| More | 1.0 to 1.4 % | 4,206; 6,749; 4,844 | 22,042; 4,323; 29,848 |
| **All under 50 %** | 94 to 96 % | **1,417; 1,437; 1,474** | 1,722; 1,712; 1,769 |

A build's own load can change what its host takes.

## The table

This is the third run of 0.6.0, whose p99 is the median.

**The limit is 643 ms.** A machine's six nodes need at least 14,071 datagrams each, and its tunnel's one thread takes 5.9 µs for one, which makes 499 ms. The farthest region is 144 ms away.
So the p50 is at 1.8 times the limit, and the p99 at 2.6.

| The median block: ms until relays had | Half | 90 % | 99 % | The last |
|---|--:|--:|--:|--:|
| The header | 149 | 215 | 247 | 415 |
| A first generation | 225 | 319 | 395 | 618 |
| Half of their generations | 782 | 902 | 1,151 | 1,936 |
| 90 % of them | 1,061 | 1,186 | 1,448 | 2,472 |
| Enough | 1,145 | 1,267 | 1,528 | 2,604 |
| Restored and hashed | 1,153 | 1,274 | 1,542 | 2,640 |
| Synced | 1,166 | 1,294 | 1,574 | 2,700 |
| Seen by the client | 1,165 | 1,293 | 1,576 | 2,704 |

The last row is by the client's clock, and the others by the node's. Earlier builds [dated their traces too early](seeds-of-reports.md), so their phases do not compare with these.

| The mean machine, until 90 % had the block | Core-ms | Share | 0.5.0's first run |
|---|--:|--:|--:|
| Computing, in the nodes | 1,007 | 19 % | 1,278 |
| The nodes' system calls | 518 | 10 % | 595 |
| Sending and receiving: the tunnel, and the kernel beneath it | 1,398 | 27 % | 1,617 |
| Clients, and the probe | 92 | 2 % | 93 |
| Taken by the host | 788 | 15 % | 804 |
| Waiting for the disk | 25 | 0 % | 29 |
| Idle | 1,353 | 26 % | 1,357 |

[An earlier profile](full-size-0.6.md#the-two-bottlenecks) found the idle time before the first pieces, after the last, and beside a full tunnel.

| Why the last were last | The faster half | 50 to 90 % | 90 to 99 % | The slowest 1 % |
|---|--:|--:|--:|--:|
| Machines that had half of them | 135 | 139 | 52 | 9 |
| Taken by the host | 9 % | 16 % | 36 % | **57 %** |
| A node's datagrams sent | 14,529 | 11,053 | 5,940 | 2,679 |
| Its packet thread waited for a core | 15 % | 18 % | 27 % | 43 % |
| The machine was idle | 47 % | 40 % | 24 % | 8 % |
| One way from the producer, ms | 32 | 66 | 73 | 59 |

**They were on slower machines,** which relayed little and had no time left. The deliveries of over 5 s were on three machines whose hosts took 59 to 67 % of a whole run.

## What stands in the way

**The tail needs a quarter less work at a node that already relays nothing** (estimated). Two such machines [spent 2,960 ms on a block](full-size-0.6.md#the-two-bottlenecks), of which 1,500 were their network's and their clients'. No function of the node has a tenth of it.
We took the earlier run's deliveries, and made those at machines that relayed little 140 ms sooner, as [early service and strides](strained-nodes.md) had beside hogs. That foretold a p99 of about 1,630, and we measured 1,646.
With 250 ms it gives 1,555 to 1,608. So nothing that we know of reaches 1,500 on these machines.

**The median is the tunnel's.** A node handles 6,600 more datagrams than the least, at 35 ms for each thousand, and [every rule that trimmed them](real-waste.md#knobs-by-height) cost as much in repairs.

We weighed three more ideas, and built none.

| Idea | Why not |
|---|---|
| Touch more memory at the start | In a devnet of five, the first block added only about 8 MiB to a node. Without that block the p99s here are 1,576, 1,700 and 1,617. |
| Sync a block and its record side by side | It could save about 30 ms in the tail (estimated), and would let a record outlive its bytes. |
| Let the six nodes of a machine take turns, or feed each other | That would serve this test alone, since validators share no machine. |

## With faults

Each build has one run of 60 blocks. The checker's p99 is **2,464 ms for 0.6.0 and 3,567 for 0.5.0.** It leaves out nodes that were away, and the blocks of a producer that was.
Each cell is a block's median in ms, at the nodes in Europe and the Americas that no fault touched.

| | 0.6.0 | 0.5.0 |
|---|---|---|
| Calm, in the last 12 blocks | 1,112 to 1,241 | 1,191 to 1,332 |
| A sixth are killed in mid-block | **1,601**; 1,288 | 1,147; 1,172 |
| They return, a third with empty disks | 1,365; 1,431; 1,178; 1,208 | 1,330; 1,825; 1,468; 1,335 |
| A tenth are paused; they resume | 1,295; 1,258 | 1,429; 1,564 |
| The producer is killed in mid-block, and returns after 3 s with a backlog | **5,678**; 2,967; 2,257; 3,068; 2,337; 1,285 | 4,621; 3,923; 2,352; 4,283; 3,090; 1,756 |

**[The cure for a backlog](producer-backlog.md) shows no gain here.** The build before it had a p99 of [1,733 with faults](full-size-0.6.md#with-faults), and its fifth block after the restart took 1,432 ms.
That block is the first that the checker counts, and it is 1.8 % of the deliveries, so its 2,337 ms set this p99.
The partition ended as the producer was killed, and a fifth of the nodes were then fetching five old blocks. Whether that or the cure made the backlog slower, one run cannot tell.
The block in which a sixth were killed was slower than 0.5.0's too, and is not traced.

The two partitions of Asia and Oceania were not alike. Making and ending one took 9 and 12 s for 0.6.0, and 13 and 19 s for 0.5.0, whose partition so overlapped the producer's restart.
Three machines began 0.5.0's run up to 5 s late, of the 30 s in which the mesh forms.

Both runs broke `catch-up`. In 0.6.0's, [one machine still lacked 29 deliveries at the end](bugs/slow-machine-starves-old-blocks.md), and 0.5.0 had made all of its own by then. No byte was wrong in either.

## On 24 machines

137 nodes with IFMA, 12 blocks, three runs each in turns. The build is `4050a0dd`.

| | p50 | p99, ms | A relay's CPU, ms | Datagrams, median | The hosts took, % |
|---|---|---|---|--:|---|
| 0.6.0 | 751; 791; 768 | 945; 1,214; 1,176 | 221; 224; 220 | 20,074 | 5; 9; 8 |
| 0.5.0 | 871; 831; 844 | 1,362; 1,280; 2,011 | 294; 280; 281 | 23,189 | 10; 10; 10 |

That is 0.91 of the p50 and 0.79 of the CPU, where the aims were 0.75 and 0.6. [Without IFMA](full-size-0.6.md#on-24-machines-afterwards) an earlier build had 0.83 and 0.77.
`on-time` and `recovers` broke in the second run of 0.6.0, and in the first and third of 0.5.0.
