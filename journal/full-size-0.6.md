# The new data path at full size

**2,965 real nodes have a p99 of 1,740 ms, where 0.5.0 has 1,914 on the same machines. The promise is 1,500, and the limit 646. With faults the p99 is 1,733.**
Machines that keep half of their time are on time, at 1,432 ms. The p99 belongs to the 5 % whose hosts take more, and the median to the tunnel's one thread.

[The release has later runs](full-size-release.md). The phases below are too early, by the time that a node took to start.

## The questions for 500 machines

1. What is the p99 of 3,000 real nodes now, against 0.5.0 on the same machines, and where does its time go?
2. Does `slack` shorten the tail there? It belongs to the few machines whose hosts take a third or more, and 24 machines seldom have one.
3. What breaks when a sixth of them restart, two continents are cut off and the producer returns with a backlog?

## The runs

All are real, on [the same layout as before](where-the-time-goes.md#the-run), with 20 blocks, or 60 with faults. These machines had IFMA, and their hosts took 13 % of the time, against 10 %.
The build is `aac0989f`. Each figure is from **one run**, in the order of the table.

| | p50 | p90 | p99 | Max, ms | Late | A relay's CPU, ms | Datagrams out and in |
|---|--:|--:|--:|--:|--:|--:|--:|
| `lean` | 1,105 | 1,286 | 1,696 | 3,880 | 2.8 % | 281 | 20,642 |
| 0.5.0 | 1,213 | 1,413 | 1,914 | 10,093 | 5.6 % | 357 | 23,425 |
| **`lean` and `slack`** | **1,113** | 1,293 | **1,740** | 5,545 | 2.7 % | 281 | 20,719 |
| The same, with faults | 1,154 | | 1,733 | 50,459 | | 301 | 20,962 |

All four broke `on-time` and `recovers`, and the last broke `catch-up` too. In the new build's runs no byte was wrong, and no block was lost.
0.5.0's row leaves out one machine. Its clients met nodes of the run before, which had not yet ended, and three of its own nodes delivered nothing. With it the p99 is 1,948.

**The hosts took more in some runs than in others, and that moves the p99 more than the builds do.** So here are the deliveries by what the host took of their machine during the block. A build's own load can change that share too.

| The host took | 0.5.0: share, p50, p99 | `lean` | `lean` and `slack` |
|---|---|---|---|
| Under 10 % | 60 %; 1,183; 1,476 | 63 %; 1,076; 1,296 | 64 %; 1,087; 1,346 |
| 10 to 30 % | 30 %; 1,241; 1,637 | 22 %; 1,129; 1,396 | 21 %; 1,131; 1,416 |
| 30 to 50 % | 8.1 %; 1,390; 2,139 | 11.7 %; 1,261; 1,682 | 10.5 %; 1,221; 1,582 |
| 50 to 60 % | 1.7 %; 1,694; 3,655 | 2.5 %; 1,491; 2,081 | 3.5 %; 1,408; 2,208 |
| More | 0.6 %; 2,058; 7,929 | 0.7 %; 1,773; 3,385 | 1.3 %; 1,788; 3,781 |

`slack` costs the quick machines 1 %, and gains the slow ones up to 6 %. It stays on.

## The table

This is the run with both switches.

**The limit is 646 ms.** A machine's six nodes need at least 14,071 datagrams each, and its tunnel takes 5.9 µs for one, which makes 502 ms. The farthest region is 144 ms away. So the p50 is at 1.7 times the limit, and the p99 at 2.7.

| The median block: ms until relays had | Half | 90 % | 99 % | The last |
|---|--:|--:|--:|--:|
| The header | 95 | 171 | 205 | 343 |
| A first generation | 164 | 257 | 321 | 522 |
| Half of their generations | 722 | 845 | 1,190 | 1,866 |
| 90 % of them | 986 | 1,119 | 1,505 | 2,228 |
| Enough | 1,055 | 1,186 | 1,607 | 2,366 |
| Restored and hashed | 1,062 | 1,194 | 1,624 | 2,457 |
| Synced | 1,075 | 1,216 | 1,694 | 2,681 |
| Seen by the client | 1,090 | 1,232 | 1,709 | 2,680 |

| The mean machine, until 90 % had the block | Core-ms | Share | 0.5.0 |
|---|--:|--:|--:|
| Computing, in the nodes | 995 | 20 % | 1,246 |
| The nodes' system calls | 510 | 10 % | 670 |
| Sending and receiving: the tunnel, and the kernel beneath it | 1,398 | 28 % | 1,608 |
| Clients, and the probe | 87 | 2 % | 90 |
| Taken by the host | 683 | 14 % | 707 |
| Waiting for the disk | 31 | 1 % | 37 |
| Idle: before 200 ms and after 1,000, and beside a full tunnel | 1,311 | 26 % | 1,156 |

| Why the last were last | The faster half | 50 to 90 % | 90 to 99 % | The slowest 1 % |
|---|--:|--:|--:|--:|
| Machines that had half of them | 142 | 144 | 52 | 6 |
| Taken by the host | 6 % | 14 % | 36 % | **62 %** |
| A node's datagrams sent | 14,583 | 11,022 | 6,240 | 1,921 |
| Its packet thread waited for a core | 15 % | 18 % | 28 % | 48 % |
| One way from the producer, ms | 34 | 64 | 70 | 72 |

**They were on slower machines.** They had no more work and met no fault, and they had already shed all relaying.

## The two bottlenecks

**The median is the tunnel's.** On a quick machine its thread is 84 to 90 % busy from 200 to 900 ms, beside half of an idle core. The producer has sent everything by 380 ms.
Each 1,000 datagrams of a node cost 35 ms (calculated). A node handles 6,600 more than the least:

| Beyond the least, in and out, from the nodes' counters | Datagrams |
|---|--:|
| Pieces that raised no rank, or lay in generations that were never completed | 3,000 |
| Feedback, adverts and keepalives, of which 600 go on in an idle mesh | 2,400 |
| Manifests | 700 |
| A piece's coefficients and head | 300 |

**The tail is the cost of receiving.** Two slow machines were profiled, at 37 and 62 % taken. For a block they spent 2,960 ms: 1,240 in their network, 1,170 in the six packet threads, 165 in workers, and 260 on clients and the probe.
No function has a tenth of that. Even with no block under way such a machine needs a third of what its host leaves it.

A generation makes 6.1 hops. Inside Europe and North America a hop to a large subtree takes 35 ms, and the last hop 215, of which about half is spent on repairs. So a node that relays nothing gets every generation last.

## With faults

Each cell is a block's median in ms, at the nodes in Europe and the Americas that no fault touched. 0.5.0's are from [its own run](where-the-time-goes.md#with-faults), on slower processors.

| | Now | 0.5.0 |
|---|---|---|
| Calm | 1,064 to 1,221 | 1,330 to 1,410 |
| A sixth are killed in mid-block | 1,348; 1,217 | 1,367; 1,413 |
| They return, a third with empty disks | 1,198; 1,204; 1,216; 1,146 | 1,557; 2,010; 1,756; 1,507 |
| Asia and Oceania return | 1,154; 1,392; 1,140 | 1,642; 1,632; 1,591; 1,690 |
| The producer is killed in mid-block, and returns after 3 s with a backlog | 5,136; 2,846; 2,096; 2,464; 1,432; 1,175 | 3,727; 2,885; 4,445; 4,209; 2,207; 1,690 |

Returns no longer slow the bystanders. The backlog's first four blocks are still late, and the checker does not count them, since the producer was away within 4 s of each.
The cut and the cure each took 10 s to reach all machines.

Five nodes broke `catch-up`, by up to three blocks. They were on two machines whose hosts took 58 to 71 % throughout, and which had no time left beside the live blocks.

## On 24 machines afterwards

137 nodes without IFMA or hogs, 12 blocks, three runs each in turns. `6d663e04` has the seam, the threads for flows and [early service for strained nodes](strained-nodes.md).

| | p50 | p99, ms | A relay's CPU, ms | Datagrams | The host took, % | Broken |
|---|---|---|---|--:|---|---|
| 0.5.0 | 1,151; 1,180; 1,220 | 1,330; 1,416; 1,513 | 411; 415; 420 | 21,794 | 5; 6; 8 | `on-time` and `recovers` in all three |
| `6d663e04` | 965; 979; 1,038 | 1,166; 1,160; 1,460 | 312; 318; 335 | 19,835 | 3; 4; 9 | The same in the third |

That is 0.83 of the p50 and 0.77 of the CPU, where the aims are 0.75 and 0.6. Two machines ended each run late, and so began the next about 5 s late.
Three more runs between those are void: they had the keys of the run before, whose last nodes gave them its blocks.

## Older runs

These had three nodes on two cores, unless they say otherwise.

| Nodes | Version | p50 | p99, ms |
|---|---|---|---|
| 2,994 | 0.3.0 | 1,335 | 1,785 |
| 1,499 | 0.3.0 | 1,094; 1,103; 1,087 | 1,320; 1,339; 1,387 |
| 1,499 | `113973e5` | 1,089; 1,003; 1,024 | 1,364; 1,251; 1,243 |
| The same, with faults | `113973e5` | 1,075 | 3,712 |
| 487, with faults | `304aa6ea` | 1,072; 1,022 | [13,399; 1,779](starved-catch-up.md) |
| 298 | 0.3.0 | 1,001; 998; 981 | 1,269; 1,248; 1,180 |
| 298 | `2ce0388e` | 919; 935; 949 | 1,218; 1,152; 1,182 |
