# Where a relay's CPU goes

> **Partly superseded:** the figures (see [three relays to a machine](stand-in.md)), prefetching (see [cheaper arithmetic](kernels.md)), and the allowance on a
> starved thread (see [on crowded machines](crowding.md)).

**Decoding in small integers, mixing a run at a time, running brief jobs on the packet thread and gathering datagrams took a relay from about 240 ms a block to
between 203 and 227.** The aim of 200 was missed.

[A later account](stand-in.md) is of nodes that get their datagrams one by one.

## The problem

A relay's whole process may use 200 ms of CPU for a block of 8 MiB at 30 % loss. In a devnet of 40 nodes it used 290
with IFMA and 500 without. [An earlier look](threads.md) had found a flat profile and left it there.

All figures are from one machine, a virtual 32-thread Xeon with IFMA that other work shared, unless they say otherwise.
It has no hardware counters, and it is noisy: one binary took 204, 255 and 271 ms in three runs within ten minutes. So
variants were compared in small devnets that ran side by side, and felt the same noise. Most runs were scheduled ahead of the other work.

## The accounts

Milliseconds a block for the mean relay, from `perf record -e cpu-clock` on two devnets of 16 nodes side by side. "After"
has the new decode, the new mixing and the allowance, but no gathering. It also has [spare generations](../docs/protocol.md#parity-generations), which
came in between and add 8 % to every line that goes by generations. The last column is a later run of 40 nodes, with gathering.

| | Before | After | 40 nodes |
|---|---|---|---|
| The homomorphic check | 38.6 | 38.0 | 39.4 |
| The mesh, the link and the runtime | 36.8 | 38.1 | 37.5 |
| The kernel, for the packet thread and the workers | 56.8 | 38.0 | 36.9 |
| Decoding | 31.5 | 15.4 | 15.5 |
| Mixing, unpacking rows, and clearing surplus | 21.9 | 16.6 | 17.7 |
| Allocating, copying and zeroing | 19.1 | 20.9 | 20.5 |
| Signatures | 11.3 | 13.3 | 13.7 |
| AES-GCM | 10.2 | 10.7 | 11.1 |
| The kernel, for the disk write | 8.9 | 9.0 | 10.5 |
| The kernel, for a client's `GET` and its `/metrics` | 9.9 | 9.2 | 10.6 |
| BLAKE3, once to deliver and once to read back | 6.9 | 6.9 | 6.9 |
| Decompressing commitments | 5.0 | 5.7 | 5.8 |
| Restoring from spares | | 3.3 | 2.7 |
| Ranks | 1.2 | 1.1 | 1.3 |
| **Sampled** | **258** | **226** | **230** |
| By the scheduler's count, the profiler's own cost included | 312 | 264 | 260 |

We could not place the difference between the last two rows. It is larger where there are more wake-ups.

For a block, a relay among 40 takes in 9,500 datagrams, sends 13,400, makes 240 checks that touch a generation about 600 times,
and has 1,500 page faults in its first dozen blocks. Its packet thread and workers were scheduled 2,240 times, and now 860.

## What helped

**Decoding in small integers.** A product of field elements is 50 IFMA instructions, and a product with a 50-bit integer
is 10. The coefficients are small, and so are their minors: about 48 bits for 32 mixes of a source. So `decode/exchange.rs`
inverts as much of the matrix as stays exact in floating point, smallest rows first, and the field solves only for what
is left. On mixes of a source a decode went from 131 to 57 µs with IFMA, and from 433 to 151 with AVX2. The gain falls as
coefficients grow: the benchmark's relay, whose every row has been mixed twice, went only from 26 to 24 ms and from 87 to 70.
Running nodes lie between the two. An attacker who inflates coefficients gets back about the old cost.

**Mixing a run at a time.** Each piece used to be allocated, zeroed, summed, reduced by scalar code and copied into its frame,
for 0.87 µs and 3 more a run. Now the rows are put into limbs once, and each sum is reduced in vectors and written where it is sent
from: 0.36 µs a piece and 3 a run. The first version left the vectors to the compiler and took 2 µs a piece, hence `kernel/words.rs`.
Surplus pieces of one generation also share the unpacking that clears them.

**Running brief jobs on the packet thread.** A check, a decode or a signature takes 50 to 150 µs, and handing it over woke two
threads. We had ruled that curve work never runs where packets do. Now the packet thread may spend half its time on such jobs,
1.5 ms at a stretch, and the workers get the rest. In one pair of runs of 40 nodes, with a
slightly larger allowance and a profiler on the second, that took 302 ms to 282. We had expected more from
warmer caches, and the profile showed none: the gain is the wake-ups.

That first version had a fault. With three nodes to a two-core machine, where tunnels took much of the CPU, sockets overflowed by the
hundred thousand, against 1,800 datagrams before. So the thread now empties its socket first, and after finding 256 datagrams there
takes no job for 100 ms. Loopback did not reproduce the drops. With 12 nodes and their shaper on two cores, one run each, the p99
was 3,789 ms before all these changes, 1,828 with the first version and 1,097 with this one.

**Gathering.** After a piece the thread leaves its socket and timers alone for 2 ms. [That had failed before](threads.md), when it
followed every datagram. Now it follows only pieces, stops with the first piece of a block's last 40 generations, and ends when the
uplink can take more. Each limit gave up CPU to win back time:

| | CPU against none, 14 nodes | Simulated p99 against none, 300 nodes, for each seed |
|---|---|---|
| 1.2 ms, all through the block | −5 % | +12, +9, +5 ms |
| 2.4 ms, all through the block | −11 % | +29, +14, +17 |
| 2 ms, but not for the last 40 generations | −5 % | +10, +3, +9, +4 |
| The same for the last 90 | | +3, +2, +6, +3 |
| **Not for the last 40, and never with the uplink idle** | −2 % | +8, 0, −4, +2 |

Time is what we are after, so we took the last. `--tune gather_ms` repeats the simulated column. The shaper hands over runs whole, so on
a card that delivers datagrams one by one the gain should be larger. We have not measured one.

## What did not

- **Lazier checks for generations that nobody waits for.** We expected most from this. But a check takes at most 20 pieces of a sender,
  a node has few senders, and checks are already nearly full. In the simulator, waiting 50 ms in place of 25 left the checks at 283 and
  took the touches from 620 to 616. Not starting a generation that a check cannot finish took them from 632 to 620.
- **One beat for statuses and reviews**, so that twelve timers cost one wake-up: 937 wake-ups for 983, and 204 ms for 207. Within the noise.
- **Huge pages.** Page faults fell from 1,300 to 60 and the CPU from 233 to 226 ms, for 24 MiB more. Too little to be sure of.

Argued, and not built:

- **Winograd's inner product** halves a decode's multiplications, but the carries that it adds would leave a gain of a quarter.
- **Checking a generation's last pieces by a signed hash of its bytes** would save a third of the touches. A producer could then sign
  a hash that its commitments do not match, and honest nodes would send invalid pieces.
- **Ed25519 in our own curve lanes**, or one signature for several manifests, would save about 10 ms. The first is more of our own code
  where soundness lives, and for the second a manifest has no room.
- **Serving a new block from memory** would save 6 ms. But a client's `GET` is also how the devnet sees that the disk holds the right bytes.

## The result

```sh
rhizome devnet --nodes 40 --blocks 12 --loss 0.3 --cities rtt.csv
```

Old (`98b8bf3`) and new were run in turns. The new code also has spare generations and other changes to the mesh, which
cost CPU and deserve most of the credit for the times on the Xeon. CPU is the median node's, in ms a block.

| | CPU, old | CPU, new | p99, old, ms | p99, new |
|---|---|---|---|---|
| Xeon with IFMA, load 19 to 35, before the mesh's last changes | 281, 272, 239 | 189, 225, 217 | 806, 897, 835 | 1,036, 798, 775 |
| The same, load 33 to 41, `e3713ac` | 238, 229, 264 | **209, 203, 227** | 863, 852, 854 | 826, 813, 761 |
| An idle EPYC with AVX2, `9221e62` | 572, 497, 497 | **378, 375, 378** | 1,214, 1,068, 1,045 | 802, 809, 861 |

The run of 1,036 ms shared the machine with a build and a second devnet. Meshes of 14 nodes took 192 to 203 ms.

**The aim of 200 ms is still missed, by 3 to 27 ms**, and the busiest relay takes 240 to 290. In the way are:

- The check, a sixth of the whole. Its fixed cost is paid for every 20 pieces of a sender, and that limit is a promise.
- Caches. The check takes 39 ms where its benchmark gives 25, and most other lines are as far off. Forty nodes work at the
  same moment on 32 threads.
- About 25 ms for storing a block and serving it once, and 14 for signatures.
- What we declined above: gathering all through the block, serving from memory and our own signatures would together close the gap.

An idle relay was not measured again. It runs no jobs and gathers nothing, so none of this touches it.

The simulator now charges the new costs of decoding and mixing, the disk write and one `GET`, and 1.7 times its table where it was
1.5. The factor was fitted to the first row. On the same plan as the second it gives 218 ms, a p50 of 640 and a p99 of 728, where the
devnet's were 692 to 702 and 761 to 826.

## A second look: 372 ms, and whole blocks late

Two hours later the same command gave 372 ms a block on the idle Xeon, with a p50 of 764 ms and a p99 of 957. Each block arrived
nearly everywhere at once, but some 250 ms later than others. We suspected a regression and a stalling producer. It was neither.

**The CPU is the host's doing.** We ran old and new nodes in one devnet, every other node of each kind: those of `e3713ac` took 361 ms and
the newer ones 352. One devnet of 16 nodes took 240 ms, and a minute later 364 (with a profiler on half of them, but the others took
341). An idle relay went from 0.9 to 1.4 % of a core in that minute, on the same 185 or so wake-ups a second. Here a bare sleep and wake costs
40 to 75 µs of CPU and a page fault 2 to 4, and a loop of IFMA instructions takes a quarter longer on 32 threads than on 16. We cannot see
what else the host runs. [On 100 machines](machines.md) a relay took 214 ms where the simulator charges 218, so its costs stay as they are.

**The late blocks were the disk's.** In a run with slow blocks, storing one took 66 ms at the median and 151 at p99, and in a profile the
slow blocks were those whose writers were busy with the kernel's request queue. [Writing chunks in the order in which they come](storage.md#forty-nodes-on-one-disk) cured that.

**The producer does not stall.** This is a block's time outside the mesh, in devnets of 40 and of 16 nodes:

| | ms |
|---|---|
| Upload, by subtraction | 5 to 13 |
| Hash, sign and sync, with the first commitments made meanwhile | 8 to 17 |
| From there to the first manifest or piece on the wire | 0.2 to 0.4 |
| The uplink idle in the next 400 ms | 0 to 13, and never over 1 in the first 240 |
| At a receiver: restoring a dozen generations, on average | 7.6 |
| Hashing | 4.3 |
| Storing, median of 16 nodes and of 40 | 1.9 and 6.2 |

Hashing ahead or restoring on two workers might each win 3 ms, and we left them.

**Nodes with wide links took on too much.** Routes price a neighbour by the time that a lane takes on its link, so in `uneven-bandwidth` a node
with 1,000 Mbit/s sent five or six times the block, and once used 0.26 of a core. Now no node offers itself cheaper than one with 300 Mbit/s.
Orders for late generations still go to whoever can send soonest, so under overload such a node is still used: it sent 6.8 blocks in one run on a saturated machine.

On an idle EPYC with AVX2, 40 nodes, `6e3a559` and `a9f9aaa` in turns:

| | Before | After |
|---|---|---|
| Target: p50, ms | 756, 729, 716 | 682, 716, 707 |
| p99 | 881, 876, 804 | **723, 760, 771** |
| CPU a block, median node | 402, 371, 363 | 355, 382, 371 |
| `uneven-bandwidth`: most sent, in blocks | 5.9, 6.4, 5.0 | 4.0, 4.2, 4.6 |
| Its busiest node, in cores | 0.22, 0.22, 0.20 | 0.20, 0.20, 0.20 |
| Its p99, ms | 1,201, 1,256, 1,224 | 1,274, 1,245, 1,207 |

**On the Xeon at its slowest the footprint still breaks, and now at the producer.** With an idle relay at 2.4 % of a core and the median node at 482 ms a block,
the producer of `uneven-bandwidth` used 0.25 of a core, and that of a plain devnet of 24 nodes 0.26. Its 7,000 commitments each take a multiplication in dalek's
constant-time scalar code, about 95 ms a block by the benchmark. Doing them eight at a time is the next thing to try. Our curve lanes take variable time, so they will not do as they are.

Nothing else helped. Each of these ran on half the nodes of a devnet:

- **Prefetching** rows, chunks and commitments. The profile's hottest instructions are loads from memory, so we expected 10 ms. With the halves
  swapped between two runs, it took 1.2 % more and 2.5 % less.
- **Huge pages**, again: 394 ms against 387, with 16 page faults a block against 1,700. The first block cost 581 against 450.
- **Whole-program optimisation in one unit** took 0.1 and 1.4 % less, and seven minutes to build.
- **Touching 50 MB of heap at the start** took the first block's page faults from 7,100 to 4,500, and no CPU that we could see.

We also tried one buffer for all runs of pieces, and tighter loops for unpacking a chunk and for the check's weighted sum. Profiles before and after showed
no gain beyond the noise, so none was kept.

## A third look

The aim was 0.7 of the CPU at `b20fbf1`, for a relay and for the producer. **The producer meets it, just barely with AVX2. The relay does not come near.**

This is the mean relay of 12 at the target load, on a virtual EPYC with 8 cores and IFMA, in ms a block by `perf record -e cpu-clock`. The second
column has blocks served from memory and written past the page cache, and the new layout of the mesh.

| | `b20fbf1` | After |
|---|---|---|
| The codec's vector kernels: checking, decoding, mixing | 47 | 47 |
| The kernel, for sockets and the disk | 42 | 33 |
| The kernel, for sleeping and waking | 33 | 30 |
| The mesh, the link and the runtime | 26 | 28 |
| Allocating, copying and zeroing | 23 | 24 |
| The rest of the codec | 19 | 18 |
| AES-GCM | 12 | 12 |
| Signatures | 10 | 11 |
| BLAKE3 | 8 | 6 |
| All else | 18 | 19 |
| **Sampled** | **238** | **227** |

Three things were work that need not be done:

- **Reading a new block back** for a client and hashing it again, 6 ms. [It now comes from memory](storage.md#past-the-page-cache).
- **The page cache.** The threads that write took 16 ms, and now take 8.5.
- **Hashing a block in pieces of 42 KB**, which cut BLAKE3's subtrees and left its vectors half empty. It now gets 64 KiB at a time. This came after the
  profile above, and we did not measure it apart.

Whole processes, old and new in turns, each built with the release profile. CPU is in ms a block, and a relay's is the median node's.

| | Relay, old | Relay, new | Producer, old | Producer, new |
|---|---|---|---|---|
| 12 nodes on that machine, IFMA, three seeds | 241, 262, 248 | 228, 259, 243 | 310, 322, 315 | 172, 190, 182 |
| 20 nodes on an idle EPYC with 32 cores, AVX2, `b9b7de7` | 342, 323, 338, 339 | 348, 338, 348, 341 | 302, 278, 302, 288 | 199, 198, 205, 205 |

So a relay takes 0.98 and 1.02 of what it did, and the producer, with [its cheaper commitments](curve-lanes.md#the-producers-commitments), 0.58 and 0.69.
The new builds also have all other changes to the mesh and the link since `b20fbf1`. In three more pairs of runs on the second machine, around the storage
change alone, its threads fell from 14 ms to between 3 and 7, and the whole process could not be told apart: 344, 353 and 356 before, and 355, 363 and 350 after, on a host
that was busy by then.

Huge pages were tried a third time: 257, 272 and 256 ms against 252, 260 and 260, with a p99 that was 70 to 85 ms worse.

What is left is spread over lines of 1 to 5 ms, and the hottest of those that are not curve arithmetic are loads from memory. We see no way to 0.7 that does not change what the protocol asks of a relay:

- **Fewer checks.** With AVX2 the curve's products and squares alone are 71 ms. A node that relays none of a generation might check a signed hash of it instead.
- **One signature for a block**, 11 ms. That needs all commitments before the first manifest, which at 16 ms on four workers is now affordable.
- **Fewer wake-ups.** There are 910 for a block, at some 25 µs each in a virtual machine. An idle relay's 185 a second would be two fifths of them.

The simulator now charges 2.6 µs for a commitment in place of 13.6, and for writing and serving a block 0.54 and 0.45 of what it did, as in these profiles.

## Short of cores

Forty real nodes on eight cores, at 20 % loss, received 1.56 times the block, and sometimes collapsed. A node took its own
slowness for its parents', asked elsewhere as well, and made everyone slower. Three changes cured that.

- **A block's clock stops while the node waits for a core**, as its late timers show. Timeouts stretch by twice that, and the block stays live for longer.
- **Jobs stay on the packet thread where cores are short.** After a backlog it used to hand them all over for 100 ms, which tripled the
  threads that wanted a core. Dropping that rule altogether (`dba3da9`) cost 12 nodes at 1,000 Mbit/s about 15 ms, so it still holds where cores are free.
- **A thread that waits for a core gathers datagrams for longer**, up to 5 ms.

| `short-of-cpu`, real processes, 10 blocks | Received | p99, ms |
|---|---|---|
| Before, two runs | 1.56, 1.59 | 1,586, 1,217 |
| Timeouts stretched once, not twice | 1.46 | 1,325 |
| The first change | 1.33 | 1,051 |
| All three at `e8049ec`, three seeds | 1.28, 1.29, 1.30 | 957, 884, 905 |
| At `1f223ca`, two seeds | 1.29, 1.31 | 1,030, 1,033 |

With the nodes and their shaper on four cores, nothing arrived before. One run each gave 1.53 with two of the changes, and 1.32 with all, at a p99
of 2.7 s. Twelve nodes on one core, offered a block every 0.75 s, keep that core full at 144 to 162 ms a block, and the producer makes its client wait. They
receive 1.30 to 1.43 times the block, partly because the producer takes its slow first hops for failed ones and releases parity.

Tried and left out:

- **Reporting only verified ranks** to all but a generation's senders: no gain in the simulator or the devnet.
- **No hedges and the least redundancy** once starved, with slower feedback: 1.28 against 1.30, for three more rules.
- **One block in flight** while the producer is starved: a p50 of 4.7 s against 5.9 on one real core, and 4.7 against 4.2 simulated.
- **Four workers and four batches at once**: about 10 ms off the p50 at 1,000 Mbit/s, but 40 nodes on three cores fell to a p99 of 15 s.

Grants still do not follow the CPU. What holds the load back is the producer's window.

## A fourth look

**The relay still misses the aim of 0.7, and has not got cheaper.** Twelve real nodes, old (`b20fbf1`) and new in turns, three runs each.

| | Old | New | Ratio of medians |
|---|---|---|--:|
| *AVX2, 32 idle cores, `53bcd83`* | | | |
| Relay, ms of CPU a block | 334, 308, 342 | 318, 342, 304 | 0.95 |
| Producer | 310, 274, 314 | 208, 228, 198 | 0.67 |
| p99 at the target load, ms | 625, 627, 630 | 639, 680, 647 | 1.03 |
| p50 at 1,000 Mbit/s with no loss | 274, 279, 283 | 249, 258, 253 | 0.91 |
| p99 | 457, 469, 494 | 314, 341, 323 | 0.69 |
| *IFMA, 8 cores, `1f223ca`, three seeds* | | | |
| Relay | 185, 201, 176 | 194, 200, 195 | 1.05 |
| Producer | 241, 252, 234 | 150, 159, 151 | 0.63 |
| p99 at the target load | 621, 726, 647 | 800, 732, 801 | 1.24 |

The two runs of 800 ms came after congestion control changed (`d8628b2`). A later run of the first seed gave 649.

With IFMA no function but the scheduler's and the check is above 8 ms. With AVX2 the curve takes about 60 ms and decoding 25.
Giving each vector of commitments only its own number of digits does less arithmetic, but the gain was within the noise.

**Much of the cost does not shrink with the block.** A block of 1 MiB at 38 Mbit/s takes a relay 60 to 80 ms, in 750 to 1,350 wake-ups, and
about 100 ms if the downlink has a ceiling, which cuts runs short. Forty such nodes on three cores had a p99 of 841 ms. An idle node takes
0.9 % of a core and wakes 180 times a second, mostly for reports, and one that carries such blocks peaks at 36 MiB.

Gathering through the whole block would take 27 % of the wake-ups, and add 5 to 13 ms to the target's p99 and 45 to 60 to that small block's (100 simulated nodes,
8 seeds). Waiting only for half of the run that is arriving takes 16 % and costs nothing that we can measure, so that is what a block's end now does. The devnet shows no gain
from it, since its shaper hands runs over whole.

**Throughput.** Six nodes in one city on 10 Gbit/s links sustained 42 to 49 MB/s with AVX2, over 16 blocks. The limit is CPU, at about 280 ms a block. Twice the workers
gave 44 to 48, so we take the packet thread to be the bottleneck.

**The simulator** was left as it is. Against the devnet on the machine with IFMA, p50 / p99 in ms, in two rounds with the code as it then was:

| Nodes, Mbit/s, loss | Real | Simulated | Real, earlier | Simulated, earlier |
|---|---|---|---|---|
| 12, 100, 30 % | 1,377 / 1,484 | 1,359 / 1,398 | 1,407 / 1,595 | 1,372 / 1,427 |
| 12, 300, 30 % | 565 / 670 | 549 / 654 | 559 / 622 | 551 / 623 |
| 6, 1,000, none | 301 / 333 | 303 / 339 | 296 / 325 | 303 / 329 |
| 6, 10,000, none | 252 / 287 | 266 / 298 | 218 / 529 | 270 / 298 |
| 12, 1,000, none | 455 / 641 | 199 / 264 | 261 / 389 | 201 / 264 |

So it is mostly within 10 %, but it is too hopeful in the last row, where twelve nodes share eight cores. On 32 cores with AVX2 that case took 253 / 323.
