# Runs on many machines

> **History.** Each run's figures are of the commit that it names. [On crowded machines](crowding.md) has newer ones.

At `7b346cf`, **a scale model of 3,013 nodes had a p99 of 1,297 ms**, and 1,005 nodes at full size broke `on-time` at two of them.
Before that, **1,000 nodes on 253 machines held the target, with a p99 of 1,031 ms**, and 1,012 through kills, pauses and a partition.
At 20 % loss they first broke `lean`, at 1.42 times the block. After a fix (`ad0147d`) the same run held, at 1.29.
Those machines held four relays each. With six, 300 nodes broke `on-time`, and once `cut-off`; four is an easier test,
and those failures stand. **3,000 nodes were run at full size only [later](three-thousand.md)**: at four
to a machine they need about 750 machines of four cores, which is more than we could have.

Every run that was made, newest first. [docs/testing.md](../docs/testing.md#runs-on-many-machines) says how to make one.

All figures here are from **many machines**: virtual machines with AMD EPYC cores (with IFMA), joined by
tunnels that run on those same cores, at an MTU of 1,500. The network drops each packet independently,
in each direction and inside a region too; an earlier probe measured 29 to 31 % where 30 % was set. It caps no
rates, and each node paces itself to 300 Mbit/s. The processors' speed varies by half from one hour to the next.

| Round trip, ms | Europe | N. America | Asia | Oceania | S. America | Share of the nodes, about |
|---|---|---|---|---|---|---|
| Europe | 24 | 120 | 217 | 289 | 222 | 45 % |
| North America | | 38 | 196 | 222 | 155 | 34 % |
| Asia | | | 93 | 207 | 332 | 14 % |
| Oceania | | | | 16 | 343 | 4 % |
| South America | | | | | 54 | 3 % |

The producer is in Europe. Blocks are 8 MiB, one every 2 s, and a client on every honest node fetched
and hashed every one. The hostile nodes are dealt ten kinds in turn, so that 300 nodes meet six kinds, and 1,000
meet two of each. Each row is one run, and none is left out. There is only one producer region and one seed for each programme.

- **Target**: `--loss 0.3 --hostile 0.02`. **Lean** is the same at 20 % loss.
- **Faults**: the target with `--faults`, and Asia and Oceania cut off for 20 s, from about 50 s.
- **Power**: the target with 45 blocks. A sixth of the relays' machines lose power together, eight times, at
  different moments of a block, and come back after 2 to 6 s.

Times are from publish to delivery, for the blocks that a node is owed. "Received" and "sent" are the median node's
IP bytes over the blocks' size, and "CPU" is its process's time for a block.

## 3,013 nodes as a scale model, at `7b346cf`

123 machines of eight cores held the relays, five the hostile nodes, and one of two cores the producer. [The benchmarks](../docs/testing.md#many-machines) have the times.

| Nodes | On a machine | Run | Sent | CPU, ms | Busy, % | Stolen, % | Cut-offs | Also |
|---|--:|---|--:|--:|---|---|--:|---|
| 3,013 | 24 | target, `--scale 8` | 2.83 | 143 | 44, 66 | 2.9, 29 | 2,706 | All 177,180 deliveries had the right bytes. |
| 3,013 | 24 | faults, `--scale 8` | 2.98 | 154 | 45, 71 | 2.6, 35 | 2,759 | 1,331 recoveries, the slowest in 22 s. |
| 1,005 | 8 | target | 2.42 | 331 | 35, 62 | 2.2, 26 | 1,008 | Two nodes were late with 4 and 2 of 30 blocks. |

"Busy" and "stolen" are for the median and the worst machine. In every run all machines' records are there.

**We expected an eighth of the block to cost an eighth of the CPU, and it costs over two fifths.** Wake-ups, feedback and the fixed part of each check do not shrink,
and neither do their bytes. So the model is less faithful than the one at half size was, and it needed a core for every three nodes. Rehearsals of about 120 nodes, on four cores a machine:

| Commit | Scale | On a machine | p50 | p99 | CPU, ms | Stolen, % |
|---|--:|--:|--:|--:|--:|--:|
| `6c41031` | 4 | 15 | 997 | 1,291 | 162 | 4.5 |
| `6c41031` | 8 | 15 | 839 | 1,016 | 122 | 2.2 |
| `04f9ed5` | 8 | 17, and 4 hostile | 992 | 1,244 | 135 | 6.7 |
| `04f9ed5` | 4 | 17, and 4 hostile | 1,145 | 1,645 | 152 | 18 |

**The run at full size is worse than the earlier one of 1,000 nodes**, by 220 ms and 0.3 times the block. The machines differ: eight relays share a tunnel's one thread, where four did.
But 157 nodes in this same shape had 904 / 1,094 ms and received 1.46 at `e26f2db`. No control was run with older code, so we cannot say how much is the code's.

**A polluter tours the mesh.** Each node that cuts it off frees a slot, and it takes the next. That came to 2,706 cut-offs in two minutes, and none did lasting harm.

A machine whose records are missing makes its hostile nodes count as honest, and the checker then finds `clean` and `fair` broken. That happened until two late files had been gathered. Read `sum-up` first.

## 1,000 and 300 nodes, at `7e02d84`

Each machine has four cores and holds four relays. The producer has two cores to itself, and the hostile nodes have
machines of their own, up to three on each.

| Nodes | Machines | Run | Blocks | p50 | p99 | Max, ms | Received | Sent | CPU, ms | Promises |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 253 | target | 60 | 787 | 1,031 | 1,229 | 1.39 | 2.12 | 309 | held |
| 1,000 | 253 | faults | 60 | 814 | 1,012 | 1,326 | 1.52 | 2.36 | 353 | held |
| 1,000 | 253 | lean | 60 | 772 | 954 | 1,101 | 1.42 | 1.90 | 310 | **`lean` broke** |
| 300 | 77 | target | 60 | 726 | 871 | 1,033 | 1.36 | 2.21 | 310 | held |
| 300 | 77 | faults | 60 | 744 | 907 | 1,057 | 1.45 | 2.42 | 348 | held |
| 300 | 77 | power | 45 | 728 | 881 | 1,998 | 1.33 | 2.36 | 330 | held |

What the machines did meanwhile is below, for those with honest nodes. "Busy" is the whole machine's CPU while blocks flow,
tunnel and recorder included, and "dropped" is what a relays' machine's interface lost on top of the network's loss;
both are for the median and the worst machine. "Full" is the share of tenths of a second in which the median machine was over 90 % busy,
and "stolen" is what its host took. A link inside a machine meets no loss or delay. "Clock" is the largest offset that was corrected.

| Nodes | Machines | Run | Busy, % | Full, % | Stolen, % | Dropped, % | Links inside a machine | Clock, ms |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 253 | target | 36, 61 | 9 | 2.2 | 0.1, 5.2 | 2 of 9,183 | 88 |
| 1,000 | 253 | faults | 41, 64 | 12 | 2.8 | 0.2, 4.4 | 0 of 13,186 | 96 |
| 1,000 | 253 | lean | 37, 60 | 13 | 2.5 | 0.1, 3.4 | 2 of 9,055 | 103 |
| 300 | 77 | target | 33, 52 | 6 | 1.7 | 0.1, 4.3 | 2 of 3,271 | 52 |
| 300 | 77 | faults | 37, 52 | 7 | 1.9 | 0.1, 1.3 | 4 of 4,497 | 59 |
| 300 | 77 | power | 34, 49 | 7 | 1.7 | 0.0, 2.6 | 5 of 5,618 | 65 |

**No records are missing**, and every machine measured its clock against the producer's. The checker's bound on the error that
remains is half the longest round trip, 144 ms, but these routes are symmetric: in six earlier runs, the measurements on any one machine agreed to within 5 ms.

**The target at 1,000.** The p99 was 961 ms in Europe, 1,026 in North America and 1,116 in Asia. The first two blocks
make 497 of the slowest 587 deliveries, and without them the p99 is 963. The tunnel is one thread on each machine. On 30 machines watched for 10 s, it took 31 to 43 % of a core,
and at least 77 % in the busiest tenth of the time.

**Faults at 1,000.** The slowest of 462 recoveries took 14.2 s. The network took 3 s to make the partition and 7 s to heal it, and both count as part of it.
Three blocks around the producer's restart were not owed on time, and were slow. The one under way at the kill reached the median node 5.5 s after the restart,
and 127 and 332 of 979 nodes took over 1.5 s for the next two.

**`lean` broke at 1,000.** The nodes measured the loss as 20.0 %, and yet received more than at 30 %; the simulator gives 1.27.
The excess was mostly pieces that were new to the node, not repeats: 1.16 times the block, against 1.06 with one relay a machine at 30 % loss.
It followed what the producer sent. Where 2.5 times the block left the producer and survived the loss, over 10 s, the median node received 1.50, and where
1.3 did, 1.33. We suspect that the producer takes the busy mesh for a failing root and releases [its reserve](reserve.md) of spares,
but nothing counted that, and no control separated the code from the machines. So `ad0147d` releases it later and less readily. The same plan then ran once on 253 fresh machines
and **held every promise that it exercised**: the median node received 1.29 times the block, p50 was 755 ms, p99 1,055 and the maximum 1,292, and the median
machine was 36 % busy. No other run on many machines was repeated at that commit.

**Power loss at 300.** All 96 losses dropped unsynced writes, and no delivery was repeated or lost. The slowest recovery,
52 s, spans further losses; after the last restart every node had caught up within 11 s. Power loss was not tried at 1,000.

## Six relays a machine broke

The first attempt at 300 nodes put six relays on each of 49 machines, the shape that 3,000 nodes would have needed. All three of its
runs broke. The controls then ran on the same 52 machines, and the runs above came after them, with more machines and no change to the code.

| Nodes | Relays a machine | Run | Blocks | Commit | p50 | p99 | Max, ms | Received | Sent | CPU, ms | Promises |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 300 | 6 | target | 60 | `7e02d84` | 1,104 | 1,454 | 1,712 | 1.58 | 2.52 | 350 | **`on-time`, `cut-off` broke** |
| 300 | 6 | faults | 60 | `7e02d84` | 1,087 | 1,454 | 1,910 | 1.64 | 2.77 | 362 | **`on-time` broke** |
| 300 | 6 | power | 45 | `7e02d84` | 1,197 | 1,776 | 21,523 | 1.57 | 3.04 | 402 | **`on-time` broke** |
| 300 | 6 | control | 20 | `e26f2db` | 1,044 | 1,263 | 1,359 | 1.56 | 2.48 | 320 | held |
| 202 | 4 | control | 60 | `7e02d84` | 718 | 846 | 944 | 1.34 | 2.22 | 308 | held |
| 52 | 1 | control | 15 | `7e02d84` | 606 | 732 | 767 | 1.29 | 2.06 | 334 | held |
| 52 | 1 | control | 15 | `e26f2db` | 612 | 673 | 767 | 1.38 | 2.20 | 321 | held |

| Nodes | Relays a machine | Run | Commit | Busy, % | Full, % | Stolen, % | Dropped, % | Links inside a machine | Clock, ms |
|---|---|---|---|---|---|---|---|---|---|
| 300 | 6 | target | `7e02d84` | 55, 64 | 37 | 4.7 | 2.1, 4.6 | 8 of 3,265 | 15 |
| 300 | 6 | faults | `7e02d84` | 56, 68 | 32 | 4.3 | 1.4, 4.1 | 6 of 4,400 | 21 |
| 300 | 6 | power | `7e02d84` | 61, 68 | 37 | 5.1 | 1.0, 2.6 | 9 of 5,534 | 28 |
| 300 | 6 | control | `e26f2db` | 52, 62 | 33 | 4.5 | 1.9, 5.4 | 4 of 2,749 | 31 |
| 202 | 4 | control | `7e02d84` | 32, 44 | 5 | 1.5 | 0.0, 1.2 | 4 of 2,173 | 37 |
| 52 | 1 | control | `7e02d84` | 11, 33 | 0 | 0.2 | 0.0, 0.0 | 0 of 457 | 39 |
| 52 | 1 | control | `e26f2db` | 11, 26 | 0 | 0.2 | 0.0, 0.0 | 0 of 404 | 42 |

**What broke.** In the target run the p99 was over 1.5 s in Asia (1,601 ms) and South America (1,556), mostly through the first two blocks.
One node's pieces still reached the polluter 4 ms after `cut-off` allows; we did not establish where they had waited. With faults the p99 was
1,700 in Asia and 1,612 in Oceania. With power losses it was over 1.5 s in every region, and some restarted nodes stayed late until
the blocks ended; one delivery took 21.5 s. They needed up to 42 s after the last restart to catch up. No byte was wrong, and nothing was repeated or lost.

**The machines were the main limit.** With four relays instead of six, the same machines and code gave 846 ms instead of 1,454, and were full
for a twentieth of the time instead of a third. On two machines watched in the control with six, a node's packet thread waited about 500 ms a block for a core, against 250 with four.
They were also slower than earlier that day, when six had held: with one relay a machine, `e26f2db` took 321 ms of CPU for a block, where it had taken 214 on two-core machines.

**The nodes made it worse.** Starved of CPU, they took their suppliers for late and ordered again: the median node gave up on 58 orders a block instead of 6,
and received 1.58 times the block instead of 1.34. The older code held with six, over 20 blocks, and its median was 60 ms lower. With one relay a machine the
medians were the same, the newer code took 4 % more CPU, and its p99 was 59 ms higher. One run of each cannot tell these differences from chance.

## Earlier runs

Spare generations came between `fcf3b32` and `7cd3761`. "19 ×" counts only the relays' machines, which held 4, 8, 10 or 12 relays on eight
cores and 6 or 8 on four. The hostile nodes mostly had machines of their own, some of them larger. In the power runs of 30 nodes none was hostile.

| Nodes | Machines × cores | Run | Blocks | Commit | p50 | p99 | Max, ms | Received | CPU, ms | Busy, % | Promises |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 79 | 19 × 8 | target | 15 | `e26f2db` | 649 | 774 | 804 | 1.42 | 261 | 12, 37 | held |
| 157 | 19 × 8 | target | 15 | `e26f2db` | 904 | 1,094 | 1,279 | 1.46 | 307 | 24, 37 | held |
| 196 | 19 × 8 | target | 15 | `e26f2db` | 1,136 | 2,104 | 11,051 | 1.81 | 367 | 38, 56 | **`on-time`, `cut-off` broke** |
| 234 | 19 × 8 | target | 15 | `e26f2db` | 1,343 | 3,132 | 5,842 | 1.70 | 407 | 45, 69 | **`on-time`, `cut-off` broke** |
| 118 | 19 × 4 | target | 15 | `e26f2db` | 834 | 1,124 | 1,181 | 1.49 | 250 | 32, 61 | held |
| 118 | 19 × 4 | faults | 60 | `e26f2db` | 770 | 943 | 1,064 | 1.46 | 237 | 36, 50 | held |
| 118 | 19 × 4 | power | 45 | `e26f2db` | 751 | 924 | 1,018 | 1.41 | 218 | 33, 47 | held |
| 157 | 19 × 4 | target | 15 | `e26f2db` | 1,070 | 1,252 | 1,534 | 1.61 | 253 | 47, 63 | held |
| 100 | 100 × 2 | target, started 3 s late | 40 | `e26f2db` | 589 | 676 | 723 | 1.34 | 214 | 14, 28 | held |
| 300 | 104 × 2 | target | 30 | `e26f2db` | 899 | 1,091 | 1,250 | 1.47 | 224 | 42, 57 | held |
| 100 | 100 × 2 | faults | 60 | `e26f2db` | 588 | 748 | 909 | 1.41 | 210 | 15, 32 | held |
| 100 | 100 × 2 | power | 45 | `e26f2db` | 617 | 1,007 | 1,210 | 1.34 | 230 | 17, 37 | held |
| 90 | 30 × 2 | target | 20 | `e3713ac` | 1,080 | 1,357 | 1,445 | 1.49 | 300 | 56, 64 | held |
| 30 | 30 × 2 | target | 30 | `e3713ac` | 649 | 1,094 | 1,208 | 1.45 | 306 | 19, 31 | held |
| 30 | 30 × 2 | lean | 30 | `e3713ac` | 610 | 702 | 737 | 1.34 | 298 | 18, 29 | held, `lean` too |
| 90 | 30 × 2 | target | 20 | `2797086` | 1,261 | 1,743 | 1,966 | 1.73 | 334 | 65, 84 | **`on-time` broke** |
| 60 | 30 × 2 | target | 30 | `2797086` | 781 | 1,019 | 1,267 | 1.51 | 287 | 37, 56 | held |
| 30 | 30 × 2 | lean | 30 | `2797086` | 596 | 744 | 775 | 1.42 | 281 | 19, 50 | **`lean` broke** |
| 90 | 30 × 2 | target | 60 | `7cd3761` | 1,391 | 2,187 | 2,886 | 1.78 | 355 | 70, 80 | **`on-time`, `cut-off` broke** |
| 90 | 30 × 2 | faults | 60 | `7cd3761` | 1,441 | 4,106 | 34,497 | 1.92 | 383 | 75, 89 | **`on-time`, `catch-up` broke** |
| 90 | 30 × 2 | target | 20 | `7cd3761` | 1,317 | 2,016 | 2,688 | 1.83 | 344 | 68, 79 | **`on-time`, `cut-off` broke** |
| 30 | 30 × 2 | target | 20 | `7cd3761` | 683 | 759 | 819 | 1.49 | 308 | 20, 26 | held |
| 30 | 30 × 2 | faults | 60 | `7cd3761` | 663 | 831 | 1,083 | 1.51 | 316 | 21, 26 | held |
| 90 | 30 × 2 | target, a control without spares, started late | 20 | `ba05b61` | 1,403 | 1,881 | 2,040 | 1.62 | 359 | 68, 76 | **`on-time` broke** |
| 300 | 300 × 2 | target | 60 | `fcf3b32` | 646 | 908 | 1,184 | 1.27 | 285 | 16, 72 | held |
| 300 | 300 × 2 | faults, one power loss | 60 | `fcf3b32` | 638 | 979 | 1,313 | 1.30 | 289 | 17, 81 | held |
| 30 | 30 × 2 | faults | 60 | `ba05b61` | 663 | 1,064 | 1,120 | 1.31 | 300 | 15, 22 | held |
| 30 | 30 × 2 | power | 45 | `ba05b61` | 717 | 955 | 1,069 | 1.36 | 291 | 17, 24 | held |
| 30 | 30 × 2 | target | 60 | `fdd1af6` | 608 | 865 | 1,052 | 1.24 | 208 | 11, 17 | held |
| 30 | 30 × 2 | faults | 60 | `fdd1af6` | 731 | 1,319 | 4,285 | 1.31 | 252 | 14, 23 | held |
| 30 | 30 × 2 | power | 45 | `fdd1af6` | 656 | 1,006 | 1,718 | 1.28 | 235 | 13, 21 | **`on-time` broke** in Oceania |
| 30 | 30 × 1 | target | 60 | `fdd1af6` | 696 | 906 | 1,008 | 1.29 | 185 | 22, 31 | held |
| 30 | 30 × 1 | lean | 60 | `fdd1af6` | 616 | 929 | 1,185 | 1.26 | 170 | 22, 31 | held, `lean` too |
| 30 | 30 × 1 | faults | 60 | `fdd1af6` | 1,055 | 4,024 | 5,027 | 1.38 | 232 | 32, 46 | **`on-time` broke** |
| 30 | 10 × 2 | target | 60 | `fdd1af6` | 893 | 1,217 | 1,312 | 1.32 | 213 | 36, 41 | held |
| 30 | 10 × 2 | faults | 60 | `fdd1af6` | 1,126 | 3,235 | 5,097 | 1.39 | 261 | 46, 61 | **`on-time` broke** |
| 8 | 6 × 2 | rehearsal | 12 | `fb7d38c` | 599 | 3,350 | 3,350 |  | 183 | 9, 17 | **`on-time` broke** on block 1 |

**With a machine for each node, the simulator agrees.** For the 100 nodes at `e26f2db`, three seeds on a map of the same five regions gave a p50 of
597 to 601 ms and a p99 of 672 to 684, against 589 and 676 measured. On those machines the tunnel and the virtual link took more CPU than the node.

**The tunnel is a limit that more cores do not lift.** With 10 and 12 relays on eight cores, the cores were more than half idle, but the tunnel's one thread
was full, and the interface dropped 25 to 41 % of the packets on top of the network's 30 %. In each of those two runs one node's pieces reached the polluter too late,
by 65 and 47 ms. We did not establish whether they had waited in the tunnel.

**Three nodes on two cores** were past the machines' limit at `ba05b61`, `7cd3761` and `2797086`: the machines were full half of the time. The nodes ordered again and again,
and their sockets dropped 225,000 datagrams in one run. With faults, the blocks that the restarted producer owed came in a burst that was never worked off,
and two nodes had not caught up 60 s after the partition. Since `e3713ac` a node with a backlog leaves its jobs to the workers and orders less. The target then held;
faults were not tried again in that shape.

**`cut-off`** broke four times in two of those overloaded runs. Three pieces reached the polluter 22 to 67 ms too late.
In the fourth case a node's link to the polluter ended just after 53 bad pieces were sent, the node never
blamed it, and a minute later it served the polluter again. Since `9304be3` a node checks what a departing neighbour leaves behind.

**`lean`** broke at 1.42 when every block had 8 % of spares, and held once their number followed the loss.
In the target run of 30 at `e3713ac` the tail grew from 0.7 to 1.1 s after the 13th block, with no fault; `0f33aea` was written to stop that.

**At `fdd1af6`** the mesh stayed slow after faults: the median crept from 0.6 to 1.1 s, and a few nodes at a time stalled for 4 s. That did not come back on two-core
machines after changes to the routing; the one-core machines were not tried again. In the power run, the only node in Oceania was late with two blocks that were under
way when five machines died. The rehearsal's late block was the first with a polluter among 8 nodes.

**Flaws of the runs themselves.** On 300 machines, two never reached the reference clock in the target run, so their times are uncorrected, and the run with
faults started late, which left the mesh 18 s to form instead of 30. Single requests for 1,000 machines and for 500 both failed.
