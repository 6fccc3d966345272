# Work by the run

**Huge pages take 7 % off a crowded relay's CPU, and are on. A profile-guided build takes 4 %, and whole-program optimisation 2 %. The aim was a third, and is missed.**
Intake by the run and one arena for a block were not built: by the profile, neither reaches 3 %.

All figures are real unless they say otherwise: 12 nodes with `RHIZOME_KERNEL=avx2`, 8 MiB every 2 s, 30 % loss and single datagrams, on three or six cores of a virtual Zen 5.
Other work took about half of those cores, so deliveries took 1.3 to 2 s, and up to 5 in the worst minutes. Nothing ran on [the stand-in's machines](where-the-time-goes.md).

## The problem

On those machines a relay takes 454 ms for a block. A bare prototype had suggested that a third of a node's CPU is overhead, in intake, copies, allocations, timers and the store.

## How to measure

- **Mixed.** Two devnets with one seed run side by side, and each relay has one variant in the first and the other in the second. Rounds mostly agree within 2 %.
  It is fair only if the variants behave alike, because neighbours move their requests away from a node that answers late.
- **Whole.** One devnet for each variant, at the same moment, on three cores each. The cores are swapped each round. This is noisier, but it shows times and bytes too.

A devnet's nodes inherit `PR_SET_THP_DISABLE` from it. mimalloc's `no_thp` set that, so our first trial of huge pages had none, and gained nothing. Look for `AnonHugePages` in `smaps`.

## The accounts

The mean relay, in ms a block, from `perf record -g` in two whole rounds.

| | Before | With huge pages |
|---|--:|--:|
| Checks | 34, 39 | 31, 35 |
| Decompressing commitments | 15, 15 | 13, 14 |
| Decoding | 25, 27 | 22, 25 |
| Mixing and choosing | 12, 14 | 11, 13 |
| AES-GCM | 9, 9 | 8, 9 |
| Restoring and hashing | 10, 11 | 8, 9 |
| `sendmsg` | 15, 17 | 13, 16 |
| `recvmmsg` | 14, 15 | 13, 14 |
| Sleeping and waking | 5, 5 | 5, 5 |
| Store and client | 18, 17 | 15, 15 |
| Timers and feedback | 25, 28 | 21, 27 |
| Intake and the rest | 41, 42 | 33, 38 |
| **All** | **223, 237** | **192, 220** |

**The overhead has no peak.** In a quieter profile of 178 ms, the packet thread spent 50 outside the kernel and the arithmetic. Its dearest function took 2.1, and only four took over 1.
A function that runs once a turn costs about as much as one that runs for every piece. So we take the cost to be cold code, cold data and page walks, and only remedies that reach all of it gained anything.

## What each change gains by itself

| | Method | CPU against none | Kept |
|---|---|---|---|
| **Huge pages for both heaps** | Whole | 0.91, 0.88, 0.89, 0.95, 0.95, 1.00 | Yes |
| | Mixed | 0.94, 0.95 | |
| For glibc's heap alone | Mixed | 0.94, 0.98 | |
| **Profile-guided optimisation** | Mixed | 0.96, 0.96 | `scripts/guided-build.sh` |
| That script's binary, both with huge pages | Mixed | 0.94, 0.96, and 0.94 with IFMA | Only the other build had frame pointers, which may be a point of that. |
| The same, with a profile that lacked the nodes' counts | Mixed | 1.09 to 1.19 | A devnet kills its nodes, which then write none. The script stops them first. |
| **Fat LTO, and one unit for each crate** | Mixed | 0.97, 0.98 | In the profile `dist`. Its last step takes minutes on one core, so `release` is as it was. |
| The program's text on huge pages too, from a tmpfs | Mixed | 0.97, 0.99, 0.98 | No. A private copy of the text would cost each node 16 MiB, and needs writable code. |
| A stack of the last 15 freed objects of each size, before mimalloc | Mixed | 1.00, 0.99 | No |
| `SCHED_BATCH` | Whole | 1.05, 0.96, 0.99, 1.01 | No |
| Gathering for up to 12 ms, not 5 | Whole | 1.00, 0.95, 0.97, 1.03 | No. Among 61 simulated nodes on the stand-in, 10 ms moved the p50 from 977 to 985, and 20 ms to 1,021. |

**Huge pages had failed four times** ([one](cpu.md#what-did-not), [the last](kernels.md)), with gains of 3 % or less. Probably they pay only where nodes take turns on a core. Over the six whole rounds the mean p50 went from 1,734 to 1,684 ms,
and the p99 from 2,411 to 2,497. Both are within the noise, and the p99 was better in three rounds. One earlier trial had a p99 that was 70 to 85 ms worse, so the stand-in should check this.

They cost memory. In a devnet of four, two relays with them had 107 MiB after 30 s and levelled off at 142, beside one without at 82 and 125.
The trim after ten minutes split 36 of their 122 MiB of huge pages, and the kernel had not joined them again 90 s later. We did not measure what that costs.
A fault on a huge page may also wait while the kernel compacts memory. That happens only while a heap grows, and we did not test a fragmented machine.

## A gain that was none

The allowance counts the time for which the packet thread is preempted against its jobs, so the most crowded nodes wake the most workers. We took that time out, by the thread's CPU clock, for up to 40 ms of a turn.
[The patch](../prototypes/keep-jobs.patch), against `595cb53a`, leaves simulated runs alone, since the simulator never preempts a turn.

| | CPU against none | p50, ms |
|---|---|---|
| Mixed | 0.92, 0.91 | |
| Whole, 12 nodes | 1.07, 0.95, 1.01, 1.00 | +52, +50, +269, +273 |
| Whole, 8 nodes | 0.98, 0.99, 0.95, 0.95 | +119, +198, +125, −19 |

So most of the mixed gain was probably work that moved to the other nodes. A node with fewer threads may also win less of a core from other work, which would not hold where only nodes compete.

## Argued from the profile, and not built

Each figure is all that the profile of 178 ms has for the item, and so more than a change could save.

| | ms | |
|---|--:|---|
| Intake by the run: lookups, bindings, views and scores for each piece | about 7 | A run's first piece still meets each of them cold. |
| Every `memcpy` and `memset` outside the kernel | 8.8 | The largest are restoring, 1.7, the hash, 0.8, and the direct write, 0.8. Each is the first touch of cold bytes. |
| Both allocators | 7.7 | The stack of freed objects shows that this wait moves to the object's first use. |
| Page faults | 0.9 | The heap is kept between blocks. |
| Writes through the page cache, at the ends of batches and of the block | 1.2 | |
| Reading the quiet socket after each batch | 1.5 | |
| Serving the block to the client | 4.3 | Over half is the kernel's TCP. |
| Reading `/proc/net/udp` for the metrics | 1.1 | It goes by the scrape, and not by the block. |

What is left goes by the number of datagrams, runs and turns, and so by the protocol.
