# A flow: more threads, only for block after block

**A relay with three parents and eight cores carries 281 to 337 MB/s, where 0.5.0 carries 182 to 208. The aims of twice that and of 500 are missed.**
With one parent, two cores carry 2.3 to 2.8 times what they did, and four cores 1.3 to 1.5 times.

All figures are from real processes on loopback. Unless they say otherwise, they are from a virtual Zen 3 with 32 cores and no AVX-512, which ran nothing else of ours.
It is slow: 0.5.0 carries about 120 MB/s there in a chain for which a Zen 4 gave 230. Its host had other tenants, so compare only within a table.

## The problem

[After the last change](cores.md) the packet thread still had a third of a relay's work, and bounded it. Two cores carried no more than one.

`scripts/relays.py --mesh --relays 3 --cores 8` pins a producer and three relays to each other. Each relay then has three parents, and passes on two thirds of a block.
Every node's hash of every block is checked, and one node's bytes.

## The roofline

At 500 MB/s a block of 8 MiB comes every 16.8 ms. In ms a block, for a relay of that mesh:

| | 0.5.0 | Now | Bound now, MB/s |
|---|--:|--:|--:|
| The packet thread | 32 to 39 | 21 | **400** |
| The reader | | 12 | 700 |
| The sender | | 10 | 840 |
| Workers | 80 to 92 | 73 | |
| All, on eight cores | 117 to 140 | 125 | 540 |

So on this processor 500 needs nearly all eight cores full, and a packet thread of 16 ms.

## The design

A node has a *flow* while datagrams arrive, or leave, at over 400 Mbit/s for longer than one block of 8 MiB lasts. Arrivals count by the kernel's timestamps, so a node that
is short of CPU and reads in bursts has none. Without a flow nothing changes, and the new threads do not exist.

1. **Two cores give every job to the workers,** as three did already under a heavy load.
2. **From four cores on, a sender mixes, seals and sends.** The packet thread draws the coefficients, and the link sets packet numbers aside. Each seals once, so no nonce repeats.
   All datagrams pass through one queue, since a receiver takes a gap for loss. If that queue is long or old, the packet thread works it off itself.
3. **A reader reads, decrypts and unpacks,** with lent keys. The link still refuses replays. The packet thread reads the socket itself whenever the reader has nothing.
4. **From six cores on, parents are checked side by side** if they have a backlog. A sender is still in one job at a time, 20 pieces a batch.
5. **The producer's window holds at least 80 ms,** and timeouts wait for as much as that adds.
6. **The uplink's limit can rise.** Blocks are let go at the rate that is being tried. Trains may pass 2.4 Gbit/s where blocks fill the limit, which needs no flow.

A test plays six meshes with and without steps 2 and 3, and finds the same bytes on the wire. The simulator has no flows, so its runs are the same, and it cannot show steps 4 and 5.

**Shards by stripe were not built.** A link's numbers and a sender's 20 pieces belong to all stripes, and so do feedback, the uplink's order and the window. Shards would share all of those.
We moved what has no order first, to see what was left.

## What each step gained

The mesh, in MB/s. Each group of rows ran in turns.

| | Runs | What bounded it |
|---|---|---|
| 0.5.0 | 157, 171, 169 | |
| Reader and sender, with the other changes since 0.5.0 | 223, 222, 207 | The window, and one job for all checks |
| | | |
| The same | 211, 233, 232 | |
| With checks side by side | 245, 242, 232 | The window. They cost 13 ms more of the workers. |
| With a window of 80 ms instead | 277, 259, 225 | One job for all checks |
| With both | 206, 350, 348 | The packet thread, or overload |
| With both, and 200 ms | 343, 344, 225 | The same, with up to 46,000 socket drops |
| | | |
| Both, on a busier host | 264, 306, 228 | In the last, the producer's limit stayed near 2.1 Gbit/s |
| With unpacking on the reader, workers that wake each other, and headers checked on the spot | 218, 319, 300 | The same in the first. The packet thread has 20 to 23 ms, for 23 to 25. |
| | | |
| 0.5.0 | 150, 170, 169 | |
| With blocks let go at the rate that is tried | 318, 187, 265 | Overload: up to 11,700 generations taken from another parent |
| | | |
| 0.5.0 | 193, 182, 208 | |
| **With longer timeouts, and 12 MiB for the reader: kept** | **337, 331, 281** | The packet thread, which is busy for 76 to 84 % of the time |
| The same without the wider window | 211, 212, 212 | |
| The same without the window's shrinking for crowded relays | 226, 258, 218 | |
| That with a window of 55 ms | 316, 255, 244 | |

The kept row is the best of those four, and was not run again, so it may flatter. Its relays peaked at 345 to 360 MiB, and the producer at 392.

**We had guessed that the rule for crowded relays caused the collapse,** since it reacts over seconds. It is what prevents it.

A chain of a producer, one relay and a last node, in three sittings of three runs:

| The relay's cores | 0.5.0 | New | |
|---|---|---|---|
| 4 | 101, 111, 122 | 163, 178, 169 | Steps 1 to 3, without unpacking |
| | 103, 110, 121 | 157, 172, 169 | All but the timeouts |
| | 125, 134, 134 | 183, 173, 175 | All, without the window's shrinking |
| 2 | 55, 54, 64 | 125, 155, 154 | |
| | 52, 51, 60 | 126, 149, 127 | |
| | 63, 62, 67 | 149, 148, 144 | |
| 2, after a busy start | 68, 57, 71 | 152, 155, 161 | |
| | 60, 68, 62 | 145, 164, 133 | |

These gains include the compact format's. One parent's checks bound the relay of four cores, which uses 2.5 of them.

**At 300 Mbit/s** no node had a flow. On a crowded Xeon, side by side with the build before steps 1 to 3, a receiver took 0.95, 1.02, 1.03 and 1.02 of the CPU. Two pairs of relays in turns gave 1.15 and 1.04,
but there one build varied by 14 % itself. No devnet was compared.

## What is left

The packet thread's profile is flat. Its largest items are the rank, at 8 %, and finding a piece's block, at 6 %. It takes 3 µs for each datagram that comes, and 500 MB/s allow 2.5.
Taking a whole run in at once would spare the look-ups and views of 31 pieces in 32. Beyond that it takes shards.

Under overload the producer still sends a tenth more than one copy. A flow on a real network card, under loss, or under attack has not been measured.
