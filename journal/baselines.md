# Baselines: making the others as fast as we could

**Gossipsub, Kadcast and Commonware's shards run on the same links as Rhizome, each tuned as well as we could.** Against the first two Rhizome had the lowest
p99 in every run, but Kadcast as a plain tree received fewer bytes.

A comparison with a badly set-up rival says nothing. So we gave gossipsub and Kadcast the
same links as Rhizome and then worked for their side. [Commonware's shards](#commonwares-shards) came later, and then
[a model of RaptorCast](#24-nodes-and-a-model-of-raptorcast), which is the strongest. [docs/testing.md](../docs/testing.md#benchmarks) has the current figures.

## Getting TCP through the same links

The devnet's shaper forwards UDP datagrams between loopback sockets, which cannot carry a kernel TCP
connection with its loss and acknowledgements. The kernel at hand had no netem, and netem would have
been a second link model anyway. So each node gets a network namespace with a TUN device, and a second,
small shaper feeds raw IP packets to the lab's own `Uplink` and `Downlink`. The namespaces are made with
`unshare` and never named, so there is nothing to clean up.

The shaper is expensive. A profile at 20 % loss put two thirds of its time in `write`, where the kernel
runs the receiver's TCP; it took eight cores at 30 nodes. With a compiler running beside it, 47 % of
packets were over 5 ms late, and a Kadcast setting that takes 1.7 s took 4.3 s. An error of that kind
flatters Rhizome, so every run reports lateness and load. Lateness alone was the wrong alarm: once nodes
yielded to the shaper, it was on time (1.7 ms) in that very run, while the nodes starved. The results
were taken on machines that ran nothing else.

## Gossipsub

We began with one topic, 64 KiB messages, a mesh of about five, Mplex and BBR: a p99 of 1.6 s without
loss, 2.9 s at 5 % and 7.5 s at 20 %. Four changes helped, none of them to the library. They were mostly
tried together, so the reasons below are our reading, not separate measurements.

- A producer in the mesh sends the block five times through one uplink. Dealing the block over 16 topics,
  with the producer outside the meshes, lets it send each message once or twice.
- A block waits for its slowest TCP connection. Reed-Solomon messages let a node do without that one.
- Near peers recover from a loss sooner than far ones.
- Under heavy loss one connection carries little, even with BBR. Gossipsub shares a peer's queue among all
  connections to it, so ten connections to each peer act as a wider one.

That gave 1.0 s, 1.5 s and 2.7 s, and 5.0 s at 30 %, where each block is still later than the one before.
More is not always better: at 30 %, four connections to all 29 peers (6.9 s) lost to ten connections to
mostly near ones.

One mistake of ours: we set the mesh's upper bound to D + 1, but the library prunes on reaching the bound,
not on passing it. Two early runs without gossip lost blocks for good; with D + 2 none did.

## Kadcast

As it comes, the crate sends to three peers in each bucket: 5.4 s and 4.6 times the block without any
loss, falling further behind with each block. That number is a constant, but the bucket size is read from
the environment at compile time, and a bucket of one makes a plain tree. That gave 1.7 s and 1.10 times the
block. It is a far stronger rival than we expected, above all in bytes: each node receives one copy and the
redundancy that we chose for it, knowing the loss.

The tree's limit is the uplink of its producer or first relay, which sends five or six copies. At 30 % loss those
no longer fit in the 2 s between blocks. Too little redundancy loses blocks for good (0.35 at 20 % loss
did), because nothing is ever asked for again.

## What came of it

Rhizome's p99 was the lowest at every loss rate: 0.70 to 1.05 s in all twelve runs. Without loss the lead
is small (0.8 s against gossipsub's 1.0 s); at 30 % both rivals fall behind the blocks. Short trials
flattered gossipsub there: 5.0 s over seven blocks became 8 to 14 s over ten.

We had expected to receive the fewest bytes too, and do not. The one-peer Kadcast receives 1.10 to 1.30
times the block, and Rhizome 1.18 to 1.41. A single tree that knows the loss spends almost nothing on
finding out what is missing, and carries nothing with which to check a piece.

## Gossipsub and Kadcast at 30 nodes

Measured on **one machine** (32 AMD EPYC cores without IFMA, a fresh virtual machine for each system):
30 nodes, 300 Mbit/s, ten blocks of 8 MiB, one every 2 s. Rhizome is commit `7e02d84`. Each cell has
three runs: seeds 1, 2 and 3, with the producer in Frankfurt, Tokyo and São Paulo. No run was repeated
or left out. In all 36, all 290 deliveries came, with the right hash.

**p99 from publish to delivery, in seconds**

| Loss | Rhizome | Gossipsub | Kadcast |
|---|---|---|---|
| 0 % | **0.69, 0.66, 0.65** | 1.01, 1.05, 1.01 | 1.52, 1.57, 1.90 |
| 5 % | **0.72, 0.79, 0.76** | 1.43, 1.64, 1.59 | 1.64, 1.75, 2.33 |
| 20 % | **0.72, 0.72, 0.75** | 2.88, 2.93, 2.91 | 2.05, 2.12, 3.62 ↑ |
| 30 % | **0.71, 0.74, 0.74** | 14.22 ↑, 8.54 ↑, 8.16 ↑ | 2.94 ↑, 3.13 ↑, 7.11 ↑ |

↑ It fell behind: each block was later than the one before, so a longer run would be worse.

**Median, in seconds**

| Loss | Rhizome | Gossipsub | Kadcast |
|---|---|---|---|
| 0 % | 0.42, 0.52, 0.50 | 0.68, 0.80, 0.75 | 1.37, 1.41, 1.61 |
| 5 % | 0.49, 0.63, 0.63 | 1.07, 1.32, 1.25 | 1.48, 1.58, 1.95 |
| 20 % | 0.56, 0.62, 0.62 | 1.74, 2.12, 2.16 | 1.84, 1.92, 2.85 |
| 30 % | 0.60, 0.67, 0.67 | 3.97, 4.19, 4.03 | 2.45, 2.60, 4.77 |

**IP bytes that the median node received, in block sizes**

| Loss | Rhizome | Gossipsub | Kadcast |
|---|---|---|---|
| 0 % | 1.20, 1.21, 1.21 | 2.26, 2.25, 2.22 | **1.10, 1.10, 1.10** |
| 5 % | 1.23, 1.22, 1.22 | 3.14, 3.01, 2.99 | **1.19, 1.19, 1.19** |
| 20 % | 1.28, 1.29, 1.28 | 2.90, 2.94, 2.94 | **1.26, 1.26, 1.26** |
| 30 % | 1.31, 1.33, 1.32 | 2.87, 2.90, 2.81 | **1.30, 1.30, 1.29** |

Rhizome has the lowest p99 in every run, and receives about half of what gossipsub does. **It misses
our goal of receiving the least**: Kadcast, built as a plain tree and told the loss, received less in
all twelve runs. That tree has no second path and never asks again. With the crate's default buckets
Kadcast received 4.6 times the block, without loss.

**Where the machine did not keep up.** Kadcast's packets were under 1 ms late on average. Gossipsub's
were 1.0 to 2.2 ms late, but 3.4 ms on seed 2 at 5 %; at 0 %, the closest contest, single
packets were up to 30 ms late. In one of Rhizome's twelve runs the shaper was over 5 ms late at p99.
An earlier set, at `f6274a3`, had p99s of 0.70 to 1.05 s, and broke `lean` once on a full machine.

## Their trials

Each trial is one run of 30 nodes on seed 11, which the results do not use, with 3 to 7 blocks, on one
of two kinds of 32-core machine. Differences under about 15 % are noise. Times are in seconds, and *received*
is in block sizes. **Bold** was chosen. A † marks a run with packets over 3 ms late on average or a machine over
85 % busy, which is therefore too slow. Trials that other work on the machine swamped are left out.

### Gossipsub

Always: TCP with BBR, Noise, Mplex, no flood publishing, 16 MiB socket buffers, queues that never time
out, a 20 ms floor and 1 s ceiling on TCP's retransmission timer, and `tcp_notsent_lowat` of 64 KiB so that
IDONTWANT can still take a message back. Messages are 64 KiB unless noted. *Topics* deals a block over
several meshes. *Fanout* keeps the producer out of the meshes and has it send each message that many
times. *Parity* adds Reed-Solomon messages. *Peers* are those that each node dials, random + nearest,
times the TCP connections to each. *Window* is TCP's initial one.

| Loss | Topics | Mesh | Fanout | Parity | Peers | Window | Other | p50 | p99 | Received |
|---|---|---|---|---|---|---|---|---|---|---|
| 0 % | 1 | 5 | | | 8 | 200 | | 1.12 | 1.59 | 3.25 |
| | 1 | 4 | | | 8 | 200 | IHAVE to 1 peer | 1.01 | 1.58 | 2.80 |
| | 16 | 4 | 1 | | 8 | 200 | | 1.06 | 1.33 † | 2.72 |
| | 8 | 3 | 2 | | 2 + 3 | 400 | | 0.93 | 1.14 | 1.90 |
| | **16** | **3** | **1** | **0.15** | **3 + 3** | **400** | | **0.74** | **0.98** | **2.17** |
| | 16 | 3 | 1 | 0.15 | 3 + 3 | 400 | the same again | 0.76 | 1.03 | 2.12 |
| | 16 | 3 | 1 | | 3 + 4 | 1000 | IHAVE to 1 peer | 0.85 | 1.05 | 2.11 |
| | 16 | 3 | 1 | 0.15 | 3 + 4 | 1000 | 16 KiB | 0.85 | 1.06 † | 2.40 |
| | 16 | 3 | 1 | 0.15 | 3 + 4 | 1000 | no queue in the host | 0.98 | 1.11 | 2.40 |
| | 16 | 3 | 1 | 0.15 | 3 + 4 | 1000 | Yamux | 1.06 | 1.43 † | 2.23 |
| | 16 | 3 | 1 | 0.15 | (3 + 4) × 3 | 1000 | | 1.13 | 1.69 † | 2.33 |
| 5 % | 1 | 5 | | | 8 | 200 | | 2.03 | 2.89 | 3.43 |
| | 16 | 3 | 2 | | 2 + 3 | 400 | | 2.01 | 2.47 | 2.00 |
| | 16 | 4 | 2 | 0.25 | 8 | 400 | | 1.61 | 2.43 † | 3.42 |
| | 32 | 3 | 2 | 0.25 | all | 1000 | | 1.44 | 1.84 | 2.29 |
| | 16 | 3 | 1 | 0.25 | (3 + 4) × 4 | 1000 | | 1.59 | 1.79 † | 2.49 |
| | 16 | 4 | 2 | 0.1 | (3 + 4) × 4 | 1000 | | 1.58 | 1.78 † | 3.19 |
| | 32 | 4 | 1 | 0.25 | all × 2 | 1000 | | 1.40 | 1.74 † | 3.41 |
| | 32 | 4 | 1 | 0.25 | all × 2 | 1000 | Reno | 2.53 | over 8 | 2.71 |
| | **32** | **3** | **1** | **0.5** | **(4 + 4) × 4** | **1000** | **32 KiB** | **1.21** | **1.52** | **2.83** |
| 20 % | 1 | 5 | | | 8 | 200 | IHAVE to 1 peer | 3.81 | 7.51 | 3.36 |
| | 16 | 4 | 3 | | 4 + 6 | 1000 | lowat 1 MB | 3.97 | 6.38 | 2.95 |
| | 16 | 3 | 2 | 0.5 | 4 + 3 | 1000 | | 3.11 | 5.65 | 2.66 |
| | 16 | 4 | 1 | 0.5 | (3 + 4) × 8 | 1000 | 16 KiB | 3.66 | 5.21 † | 4.20 |
| | 16 | 4 | 2 | 0.25 | 8 | 200 | | 3.32 | 5.05 † | 3.21 |
| | 32 | 3 | 2 | 0.5 | all | 3000 | lowat 1 MB | 2.80 | 3.93 | 2.83 |
| | 32 | 4 | 2 | 0.25 | all | 1000 | | 2.75 | 3.60 † | 3.26 |
| | 16 | 3 | 2 | 0.25 | (3 + 4) × 6 | 1000 | | 2.61 | 3.13 | 2.57 |
| | 32 | 4 | 2 | 0.25 | all × 3 | 1000 | | 2.25 | 2.76 | 3.56 |
| | **16** | **3** | **2** | **0.5** | **(2 + 6) × 10** | **1000** | | **1.87** | **2.73** | **2.97** |
| 30 % | 32 | 3 | 2 | 0.5 | all | 1000 | | 5.13 | 10.30 | 2.46 |
| | 32 | 4 | 2 | 0.25 | all × 3 | 1000 | | 6.33 | over 8 † | 3.14 |
| | 16 | 4 | 2 | 0.25 | (3 + 4) × 6 | 1000 | | 4.95 | over 8 † | 3.37 |
| | 32 | 4 | 2 | 0.25 | all | 1000 | | 4.20 | 7.84 | 3.08 |
| | 32 | 3 | 2 | 0.5 | all × 4 | 1000 | | 4.23 | 6.94 | 2.85 |
| | 16 | 3 | 2 | 0.25 | (2 + 4) × 20 | 1000 | | 4.00 | 5.45 | 2.42 |
| | 32 | 4 | 1 | 0.4 | (4 + 4) × 12 | 1000 | 32 KiB | 4.03 | 5.09 | 3.80 |
| | **16** | **3** | **2** | **0.5** | **(2 + 6) × 10** | **1000** | | **3.31** | **5.05** | **3.01** |

Cubic has no row: Linux lets a namespace choose only among the algorithms that the whole machine
allows, which here were BBR and Reno.

### Kadcast

The crate sends each message to three peers in every bucket, and that number cannot be set. But the
size of a bucket can, when it is compiled (`KADCAST_K`, see `.cargo/config.toml`). With one peer a
bucket Kadcast becomes a plain tree: fast and lean, but one dead relay cuts off everything below it.
*Redundancy* is RaptorQ's on each hop; *parity* is added by the producer.

| Loss | Bucket | Message, KiB | Redundancy | Parity | p50 | p99 | Received |
|---|---|---|---|---|---|---|---|
| 0 % | 20 (default) | 256 | 0 | | 3.85 | 5.38 | 4.60 |
| | 2 | 256 | 0 | | 2.51 | 2.84 | 3.18 |
| | 1 | 512 | 0 | | 1.51 | 1.81 | 1.08 |
| | 1 | 256 | 0 | | 1.34 | 1.81 † | 1.09 |
| | **1** | **128** | **0** | | **1.28** | **1.70** † | **1.10** |
| | 1 | 128 | 0 | | 1.36 | 1.90 | 1.10 |
| | 1 | 64 | 0 | | 1.26 | 1.72 † | 1.14 |
| 5 % | 1 | 128 | 0.10 | 0.06 | never | never | 1.13 |
| | 1 | 256 | 0.13 | | 1.61 | 1.79 | 1.16 |
| | **1** | **256** | **0.13** | **0.03** | **1.27** | **1.66** | **1.19** |
| 20 % | 1 | 256 | 0.35 | 0.06 | 1.67 | never | 1.23 |
| | 1 | 256 | 0.35 | 0.10 | 1.76 | never | 1.29 |
| | 1 | 256 | 0.45 | | 2.47 | 3.54 † | 1.25 |
| | **1** | **256** | **0.42** | **0.04** (0.03 in the results) | **1.94** | **2.13** | **1.30** |
| 30 % | 1 | 128 | 0.56 | 0.13 | never | never | 1.23 |
| | 1 | 1024 | 0.56 | 0.04 | 2.15 | 4.30 | 1.32 |
| | 1 | 256 | 0.72 | | 2.45 | 2.77 | 1.29 |
| | **1** | **256** | **0.62** | **0.06** | **2.04** | **2.53** | **1.30** |
| | 1 | 256 | 0.62 | 0.06 | 2.38 | 2.97 | 1.30 |

*Never* means that deliveries were missing: Kadcast does not ask again for what it lost.

## Commonware's shards

Gossipsub and Kadcast are not what new chains choose, and Rhizome's lead over them said little. Two hops of erasure code are the rival that matters.
Commonware publishes its engine, so `baselines/src/shards.rs` runs that very code on its own network.

Two faults of ours made it look worse than it is:

- The first runs missed whole blocks without any loss. Two of its nodes that dial each other at once both fail, and the warm-up ended before all had met.
  Now one of each pair dials, and a run fails if a connection is missing.
- At 1,000 Mbit/s every rival's first block took about 100 ms longer than the rest, and in a short run that is the p99. As shipped it took 2.1 s instead of 0.6.
  A chain that has run for a while does not pay that, so all the rivals now send one block that is not timed. The results above had no such block.

Eight nodes on eight cores, seed 11, four blocks, one run each. A † is from before the untimed block. **Bold** was chosen.

| Mbit/s | Loss | Needed of 8 | Parts | Parity | Networks | TCP | p50, ms | p99 | Received |
|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|
| 300 | 0 | 3, as shipped | 1 | | 1 | BBR, untuned | 1,173 | 2,119 † | 2.45 |
| | | 6 | 1 | | 1 | BBR | 869 | 1,199 † | 1.23 |
| | | 6 | 8 | | 1 | BBR | 663 | 1,046 † | 1.23 |
| | | 7 | 16 | | 1 | BBR | 639 | 966 † | 1.06 |
| | | 7 | 16 | | 1 | Reno | 637 | 732 † | 1.06 |
| | | 6 | 64 | | 1 | Reno | 579 | 650 | 1.25 |
| | | 7 | 64 | | 1 | Reno | 570 | 631 | 1.08 |
| | | **5** | **32** | | **1** | **Reno** | **496** | **621** | **1.48** |
| | 5 % | 6 | 8 | | 1 | BBR | 1,508 | 2,004 † | 1.25 |
| | | 4 | 8 | | 1 | BBR | 1,040 | 1,555 † | 1.87 |
| | | **5** | **32** | **0.25** | **8** | **BBR** | **1,089** | **1,471** † | **1.89** |
| | | 6 | 64 | 0.5 | 16 | BBR | 1,178 | 1,396 | 1.92 |
| | | 4 | 64 | 0.5 | 8 | BBR | 1,162 | 1,429 | 2.83 |
| | 30 % | 2 | 16 | | 16 | BBR | 3,594 | 4,914 † | 3.48 |
| | | 4 | 32 | 0.5 | 16 | BBR | 2,240 | 3,132 † | 2.75 |
| | | **5** | **64** | **1** | **16** | **BBR** | **2,370** | **2,863** | **2.99** |
| 1,000 | 0 | 3, as shipped | 1 | | 1 | BBR, untuned | 494 | 622 | 2.61 |
| | | 6 | 1 | | 1 | BBR | 534 | 717 † | 1.23 |
| | | 6 | 8 | | 1 | BBR | 398 | 554 † | 1.23 |
| | | 5 | 8 | | 1 | BBR | 322 | 458 † | 1.48 |
| | | **5** | **16** | | **1** | **Reno** | **240** | **366** | **1.48** |
| | | 3 | 32 | | 1 | Reno | 320 | 354 | 2.45 |
| | 5 % | 4 | 8 | | 1 | BBR | 631 | 1,103 † | 1.86 |
| | | 6 | 64 | 0.5 | 16 | BBR | 887 | 1,033 | 1.91 |
| | | **4** | **64** | **0.5** | **8** | **BBR** | **560** | **965** | **2.82** |
| | 30 % | 3 | 32 | | 32 | BBR | 2,498 | 4,330 † | 2.49 |
| | | **4** | **32** | **0.5** | **16** | **BBR** | **1,468** | **2,753** † | **2.80** |
| | | 3 | 64 | 1 | 16 | BBR | 1,818 | 2,483 | 4.69 |

Some twenty more trials lay between these. Cutting the block into parts was worth 130 to 200 ms. With BBR at 300 Mbit/s one block in each run took 300 ms longer,
about 10 s after connecting, which is when it drains its queue to measure the round trip. Reno does not, and wins where nothing is lost.
But at 300 Mbit/s it is erratic, because queues overflow: the measured seeds gave a p99 of 872, 700 and 1,222 ms. So we tried Reno and BBR, with 5, 6 and 7 shards needed,
on two more seeds. None was clearly better on both, and the best single run took 614 ms. Under loss nothing
helped much: a shard is a run of TCP, and waits for every retransmission in it. Gossipsub and Kadcast kept their settings, but for smaller messages and larger windows.

### 30 nodes

Eight nodes is what eight cores carry, and a small mesh suits a design in which all talk to all. So we also ran 30 nodes on **one machine** of 32 EPYC cores without IFMA,
with Rhizome at `d557613` and five blocks. The producer was in Frankfurt, Tokyo and Washington. p50 / p99 in ms:

| Mbit/s | Loss | Rhizome | Shards, tuned | Kadcast |
|--:|--:|---|---|---|
| 300 | 0 | **440 / 542, 506 / 536, 458 / 510** | 556 / 634, 532 / 638, 489 / 593 | |
| | 5 % | **468 / 565, 539 / 568, 477 / 532** | 1,018 / 1,496, 1,235 / 1,724, 963 / 1,519 | |
| | 30 % | **610 / 674, 671 / 725, 624 / 665** | no result, 3,106 / 4,271, 2,627 / 3,984 | |
| 1,000 | 0 | 409 / 525, 424 / 485, 404 / 486 | **287 / 348, 350 / 465, 288 / 401** | 651 / 839, 676 / 1,111, 662 / 863 |
| | 5 % | **430 / 580, 454 / 493, 410 / 523** | 667 / 1,039, 926 / 1,497, 655 / 1,191 | 830 / 1,046, 839 / 1,183, 932 / 1,140 |
| | 30 % | **424 / 571, 491 / 533, 481 / 591** | 2,140 / 2,951, 2,697 / 4,165, 2,017 / 3,430 | 1,126 / 1,325, 1,063 / 1,378, 1,042 / 1,260 |

**On fast, clean links the tuned shards win.** Rhizome was no faster there than at 30 % loss and only a little faster than at 300 Mbit/s, and the devnet warned in all nine of its runs
at 1,000 Mbit/s that the machine had fallen behind. The shards' machine was 12 to 41 % busy. So CPU is a likely cause, but that is Rhizome's own cost. It also broke `lean` once,
at 1,000 Mbit/s and 5 % loss, with 1.43 times the block.

The shards were hardly tuned at this size: 8 parts, with 24 of 30 needed at 300 Mbit/s without loss, 12 and four networks at 30 %, and otherwise 18. Without loss both
24 and 18 were run, and the better is shown. One run ended with an error that was not kept.

### Runs that are slow throughout

Rehearsing the benchmark on later code, Rhizome was twice slow at the median too, with no promise broken. At `2fd9afd`, 300 Mbit/s and no loss, one seed
gave 731 / 776 ms and then 476 / 524. At `c8091a7`, 1,000 Mbit/s and 5 % loss gave 607 / 717, where `d557613` gave 414 / 549. A rival would have won both.
We suspect a rate that was measured too low, but did not look.

## 24 nodes, and a model of RaptorCast

**At 30 % loss Rhizome's p99 is 0.86 of the strongest rival's, where the aim was 0.5. On a clean line of 1 Gbit/s it loses two runs of three, by 44 ms and by 1 ms.
Under the fast leader it loses two of three, by 67 and 78 ms.** These ratios are of the median runs. Against the published crates alone it has 0.27 of the best p99 at 30 % loss, and 0.63 under the fast leader.

Until now the only rival with two hops of erasure code ran on TCP, so our lead under loss was largely a lead over TCP. RaptorCast does the same over UDP, and now fixes its redundancy at 2.5.
Its code is under the GPL, so `baselines/src/raptorcast.rs` is a model of our own; [baselines/](../baselines/README.md) says how it differs. Two hops at 30 % loss leave
about half of the datagrams, so 2.5 is enough while every relay is honest. By that arithmetic, a fifth of them withholding would stop it. We did not play that.

### The runs

Real processes of `6b70efe5` on one machine of 32 EPYC cores without IFMA, which did nothing else, by `scripts/benchmarks.py --only rivals`. For each load and city all seven systems ran in turn.
Every delivery had the right hash, and Rhizome broke no promise. The p99 is the second slowest of 115 deliveries, or the fourth of the fast leader's 360.

The fast leader differs from its profile. It has 16 nodes for 2,000, every line is the profile's narrowest, and nobody withholds, which the baselines cannot play. The city is that of the first of its six producers.

Cells are p50 / p99 / max in ms. *Busy* is the machine, and *Late* is the mean packet in the shaper.

| Load | System | Frankfurt | Tokyo | Washington | Received | Busy | Late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 Mbit/s, 30 % loss | Rhizome | 577 / 661 / 688 | 660 / 723 / 745 | 619 / 710 / 780 | 1.29 to 1.31 |  |  |
|  | RaptorCast model, as shipped | 905 / 960 / 965 | 955 / 1,018 / 1,019 | 921 / 974 / 974 | 1.80 | 14% | 0.7 |
|  | RaptorCast model, tuned | 767 / 822 / 824 | 774 / 858 / 862 | 788 / 812 / 816 | 1.32 to 1.33 | 10% to 11% | 0.7 |
|  | Shards, as shipped | 4,359 / never / never | 4,579 / never / never | 3,885 / 7,534 / 8,023 | 2.19 to 2.74 | 12% to 15% | 0.8 to 0.9 |
|  | Shards, tuned | did not start | 2,759 / 3,716 / 3,743 | 2,279 / 3,278 / 3,279 | 2.58 to 2.59 | 35% to 41% | 1.1 to 1.6 |
|  | Gossipsub, tuned | 2,316 / 3,853 / 3,860 | 3,384 / 5,061 / 5,133 | 3,073 / 4,240 / 4,398 | 2.76 to 3.09 | 28% to 36% | 0.9 to 1.2 |
|  | Kadcast, tuned | 2,303 / 2,574 / 2,616 | 1,798 / 2,669 / 2,673 | 2,333 / 2,632 / 2,704 | 1.30 to 1.34 | 18% to 20% | 0.8 |
| 1 Gbit/s, no loss | Rhizome | 252 / 373 / 389 | 345 / 374 / 379 | 272 / 351 / 353 | 1.26 to 1.28 |  |  |
|  | RaptorCast model, as shipped | 443 / 507 / 512 | 498 / 545 / 551 | 419 / 496 / 507 | 3.57 to 3.59 | 22% to 23% | 2.7 to 3.1 |
|  | RaptorCast model, tuned | 288 / 331 / 358 | 329 / 420 / 422 | 321 / 344 / 361 | 1.52 | 11% | 1.3 to 1.5 |
|  | Shards, as shipped | 522 / 747 / 751 | 640 / 1,495 / 1,539 | 504 / 850 / 874 | 3.12 to 3.30 | 24% to 25% | 3.1 to 5.0 |
|  | Shards, tuned | 279 / 329 / 330 | 329 / 563 / 602 | 326 / 350 / 356 | 1.30 | 11% | 1.6 |
|  | Gossipsub, tuned | 554 / 659 / 665 | 455 / 571 / 572 | 472 / 605 / 608 | 2.08 to 2.25 | 15% to 17% | 1.7 to 1.9 |
|  | Kadcast, tuned | 618 / 829 / 830 | 712 / 993 / 1,021 | 642 / 794 / 804 | 1.14 | 11% to 12% | 0.8 |
| Fast leader | Rhizome | 167 / 364 / 390 | 202 / 286 / 309 | 174 / 397 / 414 | 1.26 to 1.27 |  |  |
|  | RaptorCast model, as shipped | 198 / 342 / 382 | 240 / 324 / 347 | 204 / 335 / 377 | 3.54 | 57% to 61% | 1.5 to 1.7 |
|  | RaptorCast model, tuned | 180 / 297 / 307 | 208 / 321 / 329 | 189 / 319 / 325 | 1.78 | 28% | 1.1 |
|  | Shards, as shipped | 522 / 979 / 1,400 | 593 / 1,436 / 1,642 | 731 / 1,152 / 1,188 | 2.57 to 2.64 | 41% to 44% | 2.9 to 3.3 |
|  | Shards, tuned | 292 / 575 / 605 | 381 / 560 / 586 | 323 / 597 / 628 | 2.52 | 59% to 61% | 2.2 to 2.4 |
|  | Gossipsub, tuned | 544 / 968 / 1,035 | 501 / 787 / 806 | 588 / 913 / 996 | 2.20 to 2.55 | 45% to 47% | 1.8 to 1.9 |
|  | Kadcast, tuned | 436 / 1,409 / 1,580 | 552 / 1,332 / 1,518 | 397 / 696 / 776 | 1.24 | 31% to 32% | 0.9 |

The tuned shards did not start from Frankfurt at 30 % loss, because their eight networks had not all connected within the warm-up. A second try with 10 s of warm-up for 7 failed alike, and we did not find out why.
The devnet warned in the clean runs from Frankfurt and Washington that one packet in a hundred was over 6 ms late. Those are the two that Rhizome lost.
The rivals send one block that is not timed and write nothing to disk, while Rhizome's first block counts and its clock stops after a sync.

### Where Rhizome's time goes

Four more runs from Frankfurt kept their traces. This is `rhizome explain` for the slowest node of one block each, which was chosen beforehand, in ms:

| Run | p50 / p99 | Block | Its slowest node | Producer's uplink | Hops | Repair | CPU | Disk |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Clean, 24 nodes | 257 / 396 | 4 | 361 | 82 | 255 | 0 | 16 | 7 |
| Clean, 12 nodes | 229 / 319 | 4 | 290 | 84 | 183 | 0 | 14 | 8 |
| Fast leader, 16 nodes | 168 / 361 | 18 | 261 | 43 | 199 | 0 | 10 | 9 |
| Fast leader, 10 nodes | 185 / 430 | 18 | 315 | 41 | 254 | 0 | 12 | 7 |

**On the clean line it is the hops.** At 30 nodes we had guessed CPU. The limit of 204 ms is 67 for the block and about 137 for the quickest way to the farthest node, and the trees take 255 for that way.
Rhizome had the lowest median in both runs that it lost, so it is the farthest nodes that pay for having twelve peers.

**Under the fast leader it is the first turn.** Among 16 nodes, blocks 2 to 4 took 353 to 393 ms at p99, and the other 21 took 244 to 311. Among 10 the first three took 336 to 454.
So on this seed the p99 is set in the chain's first second, which the rivals' untimed block spares them. We did not trace those blocks.

### The trials

One run each on seed 11, with 2 blocks, or 16 for the fast leader. Each entry ends with p50 / p99 in ms, and **bold** was chosen. Where two were level, we took the lower median.
Gossipsub at 8 MiB, and Kadcast on the clean line, kept their earlier settings untried.

| Load | System and what was varied | Trials |
|---|---|---|
| 30 % loss | RaptorCast: redundancy, KiB a message | as shipped: 976 / 1,043. **2.2, 2,048: 815 / 877.** 2.3, 512: 837 / 906. 2.6, 256: 906 / 993 |
| | Shards: needed, parts, parity, networks | 0.4, 8, 0, 4: 3,081 / 3,804. **0.5, 32, 0.25, 8: 2,903 / 3,450** |
| | Kadcast: redundancy, KiB | **0.62, 256: 1,824 / 2,137** |
| Clean | RaptorCast | as shipped: 528 / 593. 1.02, 256: 408 / 443. **1.25, 256: 360 / 444.** 1.5, 256: 365 / 455. 2, 256: 400 / 491. 1.5, 64: 378 / 469 |
| | Shards, with Reno | 0.6, 8: 368 / 465. 0.6, 16: 374 / 477. **0.8, 16: 334 / 424.** 0.45, 16: an error that was not kept, after a warm-up of only 4 s |
| Fast leader | RaptorCast | as shipped: 183 / 349. 1.1, 256: 269 / 338. **1.5, 256: 163 / 329.** 2, 256: 144 / 340. 2.5, 1,024: 161 / 341 |
| | Shards | 0.5, 8, 0, 1: 330 / 849. 0.4, 8, 0, 4: 514 / 820. **0.5, 16, 0.25, 8: 322 / 628** |
| | Kadcast | 0.07, 128: 311 / 758. **0.1, 64: 350 / 701** |
| | Gossipsub: peers | **3 + 3: 450 / 696.** (4 + 4) × 4: 404 / 1,650 |

The four other networks of [the earlier table](benchmarks-0.3.md#against-other-systems-on-one-machine) were not played again. `baselines/settings.toml` at `d5b886c6` has their settings.
