# Several cores when the load needs them

> **Partly superseded:** two cores, the socket, mixing and sealing (see [a flow](flow.md)).

**A relay on four cores carries twice what it did, 161 to 185 MB/s for 82 to 94, and 187 to 217 when it is kept full. The aim of 500 is missed.** On this processor `cut-off` itself holds a chain below 350.

All figures are from real processes on a shared host.

## The problem

A chain of relays was to carry 500 MB/s of verified blocks, with at most four cores each. `scripts/relays.py` starts such a chain of real processes on loopback, at an MTU of 1,500, with their data in memory.
It carried 89 MB/s, while the relay used 1.5 of its four cores.

A peer may have only 20 pieces under examination. So each check made a round trip from the packet thread to a worker and back before the next could start, and a busy packet thread is slow to take its turn.
A relay's trace put 190 of a block's 212 ms down to that stage.

## The roofline

At 500 MB/s a block of 8 MiB comes every 16.8 ms, so four cores have 67 ms for it. These are warm costs on the virtual Zen 4 of all runs here, from `cargo bench -p rhizome-codec -- units`.

| | Unit, µs | Count | ms a block |
|---|--:|--:|--:|
| A check of 20 pieces | 75 | 319 | 23.9 |
| Reading a generation's commitments | 37 | 199 | 7.4 |
| Decoding | 52 | 199 | 10.3 |
| Mixing a run | 13 | 199 | 2.7 |
| Unpacking a piece, and its rank | 0.22 | 6,368 | 1.4 |
| **The codec alone** | | | **46** |

That leaves 21 ms for AES-GCM, the hash, the kernel, the disk and all logic.

**One parent's checks cannot run side by side**, since the next 20 pieces may be examined only once the last 20 have passed. So 350 MB/s is the ceiling of a chain on this processor, with any number of cores.
A node in a mesh has several parents, which share a check.

## The design

The load is *heavy* while datagrams come faster than about 750 Mbit/s, and only in a process that may use three cores or more. Otherwise nothing changes, so a machine of two cores gets no new wake-up.

1. **A series of batches in one job.** The packet thread keeps no job, and a worker takes up to 1,280 waiting pieces. It checks them 20 of each sender at a time. After a failed batch it drops that sender's
   later pieces unseen, and goes on with the others'. A sender is still in one job at a time, so the limit of 20 stays one limit. A relay now has as many workers as a producer.
2. **Checks go first.** They are handed out before decodes, and before the thread sends.

## What each step gained

One relay on four cores, with the producer, the last node and the script on four more. Six blocks of 8 MiB were on their way at once, for 4 s. The builds ran in turns, without LTO.

| | MB/s | Median ms to the last node | The relay's ms a block | Of which the packet thread |
|---|---|---|---|---|
| Before | 82, 94, 86 | 590, 521, 557 | 137, 128, 138 | 73, 65, 74 |
| Step 1 | 174, 161, 185 | 265, 310, 111 | 99, 105, 101 | 34, 36, 35 |
| Step 1, later, on a busier host | 141 | 338 | 115 | 40 |
| Steps 1 and 2, in turns with that | 161, 145 | 120, 136 | 114, 126 | 40, 44 |

Step 2 shortened the queue, and its gain in rate is within the noise. The parts of step 1 were not timed apart. Its best run carried 206 MB/s, with four blocks on their way.

At the target load a relay's CPU is no higher. In devnets of 12 nodes side by side, as development builds, step 1 took 0.96, 0.99 and 0.96 of the CPU of a build from shortly before it.
The p99 was 699, 671 and 629 ms, against 666, 692 and 630.

## With the chain kept full

The script had waited for each publish's answer before the next upload. On a busy host that took 59 ms, so only two blocks were on their way, and the 141 MB/s were the script's. It now uploads the next block at once. The node is the same.

| Ten blocks on their way | MB/s | The relay's ms a block | Of which the packet thread |
|---|---|---|---|
| One relay, 8 s | 217, 217 | 83, 82 | 30, 31 |
| One relay, 20 s, later | 187, 199, 197 | 97, 90 in the first two | 36, 34 |
| Two relays, 10 s | 89, [a missed block](bugs/fast-line-outruns-a-slow-node.md), 73 | | |

Two relays had three cores each, and both ends and the script shared two. So the last node had no spare cores, and that row measures the ends. A chain with four cores for every node has not been measured.

## What is left

The relay uses 2.2 of its four cores. These bounds lie ahead, by the costs above:

| Bound | MB/s |
|---|--:|
| The packet thread's 34 ms a block | 250 |
| The rate that the uplink's search found in these runs, 2.4 Gbit/s. [A faster search does harm](large-blocks.md#what-we-dropped). | about 250 |
| Four cores, at 100 ms a block | 335 |
| One parent's checks | 350 |

Not built:

- **A thread for the socket.** The kernel has only a fifth of the packet thread's time.
- **Mixing and sealing on workers**, which would take about a seventh off that thread. A link's packets must still leave in the order of their numbers.
- **No restore while the sources' decodes are under way.** At this load parity overtakes about six source generations a block, and a restore takes 5 ms.

Our first chain stayed at 200 Mbit/s, because its relays were followers. A follower's reports [did not move an uplink's limit](bugs/followers-never-move-a-lone-members-rate.md), so the script now makes them hidden members.
