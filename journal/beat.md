# The packet thread on a beat

**While a large block flows, the packet thread runs on a tick of 4 ms. Keepalives go to a second socket, and wake nobody.** A simulated relay takes 380 turns a block, not 1,180,
and an idle one 21 a second.

**That saves far less than we aimed for.** The aim was a quarter of a relay's CPU. Real relays on a busy host saved at most 6 %, and simulated blocks come about 10 ms later.
[The earlier account](packet-thread.md) was right: a thread that waits for its core already takes few turns, and the rest of the cost goes by the piece.

## The problem

A quarter of a relay's CPU did not depend on the block's size. `scripts/cpu.py` profiles the relays of a devnet: 12 nodes, 30 % loss, single datagrams. These are real figures
of `6785ae70`, in ms for each 2 s. The host took three of the eight cores meanwhile, and the producer is in the mean by mistake.

| | Blocks of 8 MiB | Of 1,000 bytes |
|---|--:|--:|
| Checking, decoding and manifests | 78 | 0.4 |
| Taking in, mixing, sealing and opening | 65 | 9 |
| `sendmsg` | 29 | 15 |
| `recvmmsg` | 18 | 2 |
| `ppoll`: sleeping and waking | 26 | 28 |
| Timers and upkeep | 21 | 12 |
| The whole block: parity, hash, disk, client | 35 | 8 |
| **All, with the rest** | **296** | **81** |
| Sleeps of the packet thread | 372 | 389 |

## The roofline

An idle relay must hear 11 neighbours often enough to tell death from 30 % loss within 700 ms, which takes seven keepalives each. That is ten beats a second, and nothing needs a
wake-up between them. A busy one has pieces for about 0.45 s of a block, which a tick of 4 ms covers in 110 turns. So about 130 turns a block would do.

We are at three times that. The rest are the block's start and end, where a wait would delay it, and polls, which are answered at once.

## The design

**The tick** begins after 256 pieces in or out, and ends with a pause of 50 ms. It halves while a block's last generations arrive. It replaces a wait of 2 ms after each piece,
which every send cut short. Three things had to change with it.

- The uplink sends a tick ahead of its pacer, so the line never idles. An uplink that has dropped packets may have no queue for that, and wakes the thread as before. So does a narrow path.
- The time that the thread chose to sleep is taken off each datagram's delay, by the kernel's timestamp. Otherwise it would count as a queue, a stall and a longer hop.
- A tick's jobs come all at once, so the thread may keep 3.5 ms of them, not 1.5. With the old allowance a seventh went to the workers.

**Quiet packets** have their own first byte. A filter of four instructions steers them to a second socket on the same port. Each turn reads both, and merges them by timestamp.
Without the merge, a node that is behind its first socket would take all that waits there for lost. No interval changed, so a dead neighbour is found as soon as before.
Anyone can fill the second socket, so after 96 datagrams in one read it wakes the thread for 10 s. Other systems than Linux have one socket, and wake as before.

**The upkeep** of a node that has asked for nothing shares the keepalives' beat of 100 ms.

## What it gains and costs

Real, side by side with `6785ae70`, while the host took a quarter of the cores. The new build also had cheaper mixing and sealing, so 6 % is an upper bound. It is one run, from before the larger allowance.

| ms a block | Before | After |
|---|--:|--:|
| Sleeps of the packet thread | 478 | 269 |
| Sleeping and waking | 12.5 | 6.8 |
| Timers and upkeep | 17.7 | 15.0 |
| `sendmsg`; `recvmmsg` | 20.6; 16.7 | 20.3; 16.9 |
| **All** | **244** | **229** |
| p50; p99 | 701; 761 | 693; 778 |

With blocks of 1,000 bytes, `88d286b3` took 29 ms in 140 sleeps, beside 0.3.0's 33 in 241, on an overloaded host. Such a block has no tick, and its feedback takes most of those turns.
In a test with no blocks, a node wakes 21 times a second, and 100 times if quiet packets wake it. The parts' gains in CPU were not measured one by one.

Simulated at the old costs, means of four seeds. A p99 moves by 20 ms from seed to seed. No promise broke on more seeds than before.

| | p50, ms | p99 | Received |
|---|---|---|---|
| The target, 50 honest nodes | 533 to 545 | 640 to 646 | 1.250 to 1.257 |
| The same with a tick of 6.4 ms, 1 at the end and 2 afterwards | 555 | 649 | 1.261 |
| 20 % loss, 24 nodes | 482 to 490 | 566 to 582 | 1.260 to 1.260 |
| A polluter | 578 to 577 | 694 to 720 | 1.350 to 1.365 |
| Unknown rates | 546 to 552 | 653 to 658 | 1.251 to 1.254 |
| And queues of 3 ms | 549 to 550 | 679 to 694 | 1.250 to 1.248 |
| Or policers of 64 kB | 552 to 550 | 681 to 686 | 1.249 to 1.249 |
| 1,000 Mbit/s, 1 % loss | 211 to 217 | 316 to 313 | 1.278 to 1.289 |
| Three to a machine | 566 to 572 | 645 to 679 | 1.275 to 1.277 |

## Wrong guesses, and what was not built

| | |
|---|---|
| A long tick is free in mid-block | Each further ms cost about 4 ms of p50, even with a shorter tick at the end. |
| Fewer turns make checks and sends fuller | 186 checks became 166, and 1,719 sends 1,707. A run goes to one neighbour, and a batch has 20 pieces of one sender. |
| Declining the traffic class and destination of each datagram | Kept, but the reads of the second socket take back what it saves. `recvmmsg` mostly waits for memory that another core wrote. |
| Dating nothing back in a turn after a step of the time of day | A stall between the two clocks' readings looked like a step, and hid a backlog from `cut-off`. Now the later of two turns' dates counts. |
| Slower keepalives, argued | Every rule about silence would need a probe and a round trip, and the baseline of loss would starve. |
| `sendmmsg`, argued | Nine tenths of a send are inside `udp_sendmsg`, which each destination needs. |
| A cheaper `poll_timeout` | It does not show in a profile. |

## The simulator's costs

The table had been fitted by one factor to a total. `scripts/costs.py` fits ten accounts:

    RUSTFLAGS='--cfg curve25519_dalek_backend="avx512" -C force-frame-pointers=yes' cargo build --release
    scripts/costs.py target/release/rhizome path/to/rhizome-0.3.0

1. It profiles a devnet of each binary at the same time, and sorts the new one's samples by their stacks.
2. It scales them by what 0.3.0's simulator charges over what real 0.3.0 took just then. That takes out the host's drift.
3. It plays the same scenario in the new simulator, which logs each charge, and prints the factor for each account's constants.

At `88d286b3`, in ms a block. 0.3.0 took 311, and is charged 202.

| | Real | Scaled | Charged before | Factor |
|---|--:|--:|--:|--:|
| Receiving | 66.5 | 43.3 | 43.2 | 1.00 |
| Sending | 40.9 | 26.6 | 30.8 | 0.86 |
| Checking | 39.5 | 25.7 | 37.5 | 0.69 |
| Turns, with all timers | 31.3 | 20.4 | 4.3 | 4.73 |
| Decoding | 26.8 | 17.4 | 19.7 | 0.88 |
| Mixing | 16.8 | 10.9 | 9.8 | 1.12 |
| Manifests | 15.8 | 10.3 | 8.4 | 1.23 |
| Disk | 14.5 | 9.5 | 6.0 | 1.57 |
| Parity and hash | 13.7 | 8.9 | 7.3 | 1.23 |
| Client | 7.6 | 4.9 | 5.3 | 0.93 |
| **All** | **273.5** | **177.9** | **172.2** | 1.03 |

**The host was overloaded.** It took five of the eight cores, and real relays received 1.43 to 1.48 times the block, so the costs of a piece are probably a tenth too high against those of a turn.
A producer's signing, committing and parity were not measured, and keep their figures.

Three earlier runs sampled a fixed 10 s, and gave totals of 158, 154 and 233. A devnet that has fallen behind does not do five blocks in that time, so a profile now covers the whole run.

## The stored baseline

The baseline of 216 simulated runs was recorded again at `945eea52`, and **it is slower**: the p50 by 11.9 ± 0.9 ms, and the p99 by 19.9 ± 2.8 ms, or 3 %. The bytes are level.
By the trials above the tick explains about 12 ms of the target's 19 at p50, and [fuller batches](arena.md) about 5. The new costs' share was not measured.
Crowded real machines [gained 8 %](three-thousand.md) from all the changes together. A tick only for nodes that wait for a core was not tried.
