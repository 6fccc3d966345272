# What the packet thread can save

> **Partly superseded:** the thread now has [a tick, and a second socket for keepalives](beat.md).

**Sockets, wake-ups and intake hold no large saving that is free.** Fewer turns cost about 2 ms of delay for each per cent of CPU, and save little on
crowded cores, where the thread gathers already. So the rule for gathering stays as it was. A relay takes 0.91 of 0.2.0's CPU with IFMA and 0.85 with AVX2,
mostly thanks to [the arithmetic](kernels.md), and **the aim of 0.7 is missed**.

**On fast links a mesh no longer collapses, but twice 0.2.0's throughput is missed too.** Six nodes carry 1.2 to 1.9 times as much, and fill the machine.

This follows [three relays to a small machine](stand-in.md). Real figures are from one virtual Zen 5 with 8 cores, whose host was shared. The rest say that they are simulated.

## The problem

Of a relay's 207 ms for a block, intake took 26, waking 23, `sendmsg` 19 and `recvmmsg` 14. The aim is 0.7 of 0.2.0's whole.

We ran two devnets of 12 nodes side by side, a second apart, with single datagrams, and read each thread's `schedstat` from the third block on. Two builds that behave alike then
differ by up to 2 %. Runs in turns are not enough: one change seemed to save 13 and 17 % in two pairs of those, and side by side it saved nothing.

## Fewer turns

A relay takes about 1,040 turns for a block. We made it run on a fixed beat while pieces flow, whatever its socket, timers and pacer said.

| Beat | Turns | CPU | Simulated p50, 300 nodes |
|---|--:|--:|--:|
| None | 1,040 | 1 | |
| 2.5 ms | 600 | 0.92 | +2.1 % |
| 5 ms | 490 | 0.92 | +5.9 % |
| 10 ms | 580, as jobs overflow to the workers | 0.88 | |

So a turn costs about 35 µs, cold caches included, and all of them together a fifth of the whole. About 300 fall between blocks, where no beat is harmless: the next datagram may be a header.

Then we looked for a beat that costs no time. Simulated times are against the present rule, among 150 or 200 nodes, and ± is the standard error.

| Rule | CPU | Simulated p50, ms | p99 |
|---|--:|--:|--:|
| The uplink waits too, unless a bottleneck would drop the burst | 0.995 | +3.9 ± 0.7 | +3.6 ± 4.5 |
| And 1 ms after feedback, and after any of the last generations | 0.98 | +7.0 ± 0.9 | +11 ± 7 |
| And 3 ms in place of 2 before those | 1.00 | +9.1 ± 0.6 | +11 ± 5 |
| 2 ms after any piece or feedback, with no notion of an ending | about 0.94 | +9.8 ± 1.0 | +13.1 ± 1.5 |

The last would have deleted code. It took 0.88 of the CPU of no gathering at all, from which its figure is estimated. The first three ran while the host was busy, so the
present rule was down to 810 turns by itself. That is the point: [the allowance](cpu.md#short-of-cores) already buys CPU with time where CPU is short, and only there. None was kept.

## Less for each datagram

A piece looked its block up six times, and now does three times. Feedback no longer reads the records of generations that it cannot concern. Batches and medians allocate once. In profiles, scaled to
the lines that did not change, these took about 2 ms off. Simulated runs have the same hashes.

| Also tried | Result |
|---|---|
| Receive buffers that do not all begin in the same cache set | 0.998 |
| A keepalive only after 23 ms without a report, not 12 | 66 fewer of 12,000 datagrams, simulated, and no CPU that we could see |
| Keepalives every 250 ms on a quiet link | 0.98, but the baseline of loss would have fewer samples |
| Adverts every 100 ms, not 50, once a forest has formed | Among 200 simulated nodes trees never settle, and a relay sends 460 adverts a block. This should halve them, and moved no time. But one fault mix broke `on-time`, and we had no real mesh large enough to show the gain. |
| Reviewing requests every 10 ms, not 5 | +3.7 ± 1.7 ms of simulated p50, for at most 2.5 ms of CPU |

Argued from the profile, and not built:

- **`sendmmsg`.** Of 19 ms, 17 are inside `udp_sendmsg`, which each destination needs anyway.
- **Turning off the packet information that `quinn-udp` asks for** would save 0.7 ms, and needs one more crate.
- **A second socket for keepalives**, read only on timers, would save about 200 turns and 7 ms. It needs a BPF program, and no block would come sooner.

## The result

At `a46a307`, side by side with 0.2.0, for three seeds of ten blocks. CPU is the mean relay's in ms a block, and times are ms.

| | CPU, 0.2.0 | CPU, new | p99, 0.2.0 | p99, new |
|---|---|---|---|---|
| IFMA | 181, 179, 170 | 165, 164, 154 | 788, 728, 692 | 677, 713, 648 |
| AVX2, with AVX-512 hidden | 239, 251, 250 | 205, 209, 216 | 724, 972, 803 | 690, 883, 728 |
| IFMA, eleven relays on two cores | 146, 152, 161 | 139, 144, 150 | 944, 1,041, 973 | 917, 1,011, 898 |

## Throughput

The devnet cannot measure this. Its publisher makes each block only once the last is signed, which stopped four nodes at 76 MB/s. So we ran nodes on the loopback with
ceilings of 10 Gbit/s, and a client that had its 8 MiB ready.

| Six nodes, in turns | MB/s | p50, ms | Received |
|---|---|---|---|
| 0.2.0 | 52, 52, 41 | 3,003, 5,262, 3,390 | 1.66, 1.84, 2.14 |
| `a46a307` | 97, 64, 74 | 219, 379, 340 | 1.11, 1.18, 1.16 |

The host took 21 and 14 % of the machine's time in the new code's last two runs, and at most 3 % in the others. Four nodes carry 127 to 165 MB/s. Held to a steady pace, four of 0.2.0
carried 110 MB/s, and collapsed at 130. So most of the gain is that the producer now holds back.

**The limit is the machine's CPU, and after that the packet thread.** At these rates a relay takes 80 to 90 ms a block, and six nodes left 17 % of the cores idle. The packet thread has 35 to 44 ms of that,
which allows about 200 MB/s, and four nodes reached that on 32 cores. Going further takes mixing and sealing on the workers.

| Tried, with four nodes | Result |
|---|---|
| A wider window at the producer, by 40 ms of what neighbours take | 147 MB/s against 138, and twice the delay |
| Three workers for a relay as well | 122 |
| Checks stay on a packet thread that is behind, since a sender's next batch waits for the last | 183 and 170 against 162 and 165, and an eighth less CPU. But simulated nodes at 1,000 Mbit/s received 2 % more. |
| The same, only after 300 ms behind | No harm in the simulator. But where a thread that waits for its core keeps its jobs anyway, 108, 120 and 156 against 135, 152 and 124. |
