# Three relays to a small machine

> **Partly superseded:** prefetching (see [cheaper arithmetic](kernels.md)), the reaction to a late network (see [one rule for a timeout](timeouts.md)), and the
> list of what to try next (see [on crowded machines](crowding.md)). [The packet thread](packet-thread.md) has newer figures.

**A relay's CPU is spread thin, and the aim of 0.7 of 0.2.0's is missed.** With the two steps that helped it is 0.98 with IFMA and 0.93 with AVX2.
No allocator, prefetch or rule for handing over jobs showed a gain. What is left is in the protocol: fewer turns of the packet thread, and fewer control datagrams.

[A later look](packet-thread.md) has newer figures for the CPU and for throughput.

**Single datagrams do not break `lean`, but a late network does.** A node takes a delay on its way for a stalled parent, and gets whole generations twice. That is not cured.

All figures are from one machine, or simulated where they say so. None is from the many machines that this is meant to stand for.

## The problem

With three relays on each of 40 two-core machines, `on-time` broke in every run of 0.1.0 and 0.2.0, at a p99 of 1,414 to 1,832 ms. One node a machine gives about 750.
The machines are full while a block passes, and their tunnels hand over datagrams one by one, which the devnet's shaper did not.

So a scenario can now say `single_datagrams = true`. That cost a relay 4 to 17 ms a block in three pairs of runs, and the simulator charges about 15.
Groups could already be confined to cores. `scenarios/internet/three-to-a-machine.toml` has both, but three relays do not fill two cores of a Zen 5 that
carry no tunnel: its p99 was 640 and 704 ms. Eleven relays on two cores are as slow as the real thing, at 1,040 to 1,300 ms. The median delivery then takes
about as long as the relays' CPU for a block, divided by the cores.

## How to measure

The machines were virtual, with 8 or 32 cores of a shared Zen 5. **One binary took 154 and 216 ms a block within two minutes**, so runs in turns cannot show
a gain of 5 %. We ran two devnets of 12 nodes side by side, a second apart, so that their blocks alternate. One binary against itself then differed by
1 to 6 %. AVX2 was forced in the codec only, so no figure is from a processor that lacks IFMA.

## The account

The mean relay of 12 in 0.2.0, with single datagrams at the target load. These are ms a block from `perf record -e cpu-clock` with call graphs, on a busy machine.

| | ms | |
|---|--:|---|
| The check | 27 | The curve is 20 of it. |
| Taking in datagrams | 26 | AES-GCM, parsing, ranks, feedback |
| Sleeping and waking | 23 | 1,080 times |
| `sendmsg` | 19 | With the loopback's delivery |
| Decoding | 16 | |
| Mixing | 15 | |
| `recvmmsg` | 14 | |
| Manifests | 14 | Signatures 9, decompressing 4 |
| Timers | 11 | Reviews, rates, trees |
| Sealing, and writing feedback | 11 | |
| Restoring and hashing | 7 | |
| The disk, and one client's `GET` | 12 | |
| All else | 12 | |
| **Sampled** | **207** | The scheduler counted 240. |

Allocating is about 9 ms of that and copying 12, and most lines take twice their benchmark's time, which we put down to cold caches.
With AVX2 the curve takes 73 ms and decoding's two kernels 21.

For a block, a simulated relay among 40 makes about 2,000 calls to send: 657 runs of 15 pieces, 592 feedback frames, 342 manifests, 198 keepalives and 210 others.

## What helped

**Floats for AVX2's curve.** Two fused multiply-adds give a product of 51-bit limbs exactly, so a multiplication is 257 instructions and not 343. A check of one generation went
from 136 to 98 µs. In a running relay the curve went only from 73 to 64 ms.

**One signature for eight manifests**, over a Merkle root, makes about 40 signatures a block out of 219. One for the whole block would save 1.5 ms more. But its path would fit
neither a manifest at an MTU of 1,280 nor a parity generation's spare room, and the first piece would wait for every commitment. A manifest of 0.2.0 is a group of one, so stored blocks need no other code.

Both together, side by side with 0.2.0, for three seeds. The new nodes also have a flight recorder and other changes to the mesh. CPU is the median node's, in ms a block.

| | CPU, 0.2.0 | CPU, new | p99, 0.2.0 | p99, new |
|---|---|---|---|---|
| IFMA, whole runs | 216, 154, 178 | 218, 149, 174 | 680, 661, 661 | 704, 673, 648 |
| IFMA, single datagrams | 236, 218, 230 | 227, 215, 232 | 795, 749, 731 | 780, 780, 719 |
| AVX2, single datagrams | 324, 320, 323 | 299, 298, 302 | 828, 835, 776 | 806, 813, 755 |

## What did not

| Tried | Result |
|---|---|
| glibc's allocator, which reuses the last freed block first, as a pool would | 303, 290, 216 and 193 ms, beside 308, 289, 216 and 192. So we built no pools. jemalloc was no better, in turns. |
| Keeping freed memory for ten minutes | As many page faults, and 19 MiB more, in one pair. |
| Prefetching a generation's rows before each use | 177.8 ms sampled against 178.4. The time moved to the prefetch. |
| Floats for AVX2's decoding too | 13.8 ms against 12.7. |
| On crowded cores, keeping every brief job on the packet thread | A p50 of 1,025, 1,064 and 887 ms against 953, 1,048 and 910. |
| The same, and gathering for up to 10 ms | 1,085, 1,038 and 939. |

Argued, and not built:

- **`sendmmsg`** would save only the entries into the kernel. Receiving is batched already.
- **No timers on an idle link.** Its keepalives are what finds a dead neighbour in 1.5 s at 30 % loss, and they cost little while a block passes, which is when a machine is full.
- **Sliding windows for the commitments**, with any point in any lane, would save about a seventh of the curve's additions: 3 ms with IFMA, for more code where soundness lives.

## Fewer turns

The packet thread wakes whenever the pacer has room for one more run. Letting it be up to 1.5 ms late, which the pacer's burst makes up for, took a relay's wake-ups from 1,110 to 930.
Gathering for 3 ms all through the block as well took them to 590. In three turns on a drifting machine the CPU was 188, 172 and 144 ms, and 189, 158 and 148, against 198, 215 and 176.

It is not free. Among 1,000 simulated nodes, over 16 seeds, the first alone added 5.1 ± 1.1 ms to the p50 and 4.9 ± 2.8 to the p99. [A longer wait](cpu.md) had cost about 20.

A crowded node gathers already, and wakes 400 to 600 times. So neither would help where the CPU is short, and neither was kept.

## Why real nodes received 1.39 times the block

Twenty-four nodes at 20 % loss, on eight cores. The first version of the shaper could not keep up with single datagrams, which reproduced the figure by accident.

| Shaper | Late at p99, ms | Hedges a block | Received |
|---|---|---|---|
| Whole runs | 7, 10 | 3, 2 | 1.29, 1.29 |
| Single datagrams, six threads | 23, 14, 16 | 0, 1, 0 | 1.29, 1.29, 1.27 |
| Single datagrams, two threads | 177, 161, 143 | 31, 12, 6 | **1.53, 1.36, 1.35** |

Over all such runs, each hedge came with about 42 KB of surplus, which is one generation. A node stretches its timeouts while its own timers are late, but a late shaper or tunnel
leaves those punctual. We did not see the emulator or the tunnels that first gave 1.39 and 1.47, so that they were late is an inference.

Our first guess was wrong. Feedback writes off the rest of a run once its time is up, which a pause in mid-run would make premature. Waiting unless at most four pieces are left changed nothing:
1.48, 1.43 and 1.44 against 1.41, 1.46 and 1.47, with 16 nodes.

Then we stretched timeouts by twice the queueing delay that a node measures on its inward links, behind the late shaper:

| Delay taken | Received, without | Received, with | |
|---|---|---|---|
| The longest of any neighbour | 1.53, 1.36, 1.35 | 1.36, 1.34, 1.31 | The p99 fell by 82 to 133 ms. But one liar could put off every timeout. |
| The shortest | 1.39, 1.36, 1.36, 1.44 | 1.35, 1.35, 1.44, 1.48 | |
| The median | 1.42, 1.41, 1.44, 1.44 | 1.44, 1.39, 1.36, 1.42 | |

Only the unsafe one helped in every pair, so none was kept, and `lean` still has no slack behind such a network.

## Throughput

This was not doubled. Six nodes on 10 Gbit/s links, offered all that they would take, carried 97 and 106 MB/s on 32 cores while those were free, and 48 when they were not. On eight slow cores 0.2.0
fell to 28 and 30 MB/s and received over twice the bytes. At 125 MB/s a relay's packet thread is 80 % busy, at 55 ms a block, and already hands its jobs over. It also times out on 30 to 70 generations a block.

## What to try next

[Runs on crowded machines](crowding.md) supersede this list.

1. Timeouts that follow the sender's own measured delay, with a cap against liars, tried behind a real tunnel.
2. Fewer control datagrams. They are half of the calls to send, and each one that arrives alone is a wake-up.
3. A price for CPU in the trees, so that a starved relay sheds children.
4. For throughput, mixing and sealing on the workers.
