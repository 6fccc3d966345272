# What the fixes of 0.5.0 cost

**Among 40 real nodes with no fault, three runs of each build show no difference in time or traffic.** A node takes 1 to 9 MiB more memory. The price is in availability, and in steps for the operator.

## Forty real nodes

By [the manual's method](../docs/testing.md#against-earlier-versions), on a fresh virtual machine of 32 AMD EPYC cores. 0.4.0 is `77238ca7`, and 0.5.0 is `becc1b65`, which lacks the release's last fixes.
The builds took turns, the older first. Each cell has its three runs in order, and none was dropped.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| p50, ms | 609; 617; 612 | 633; 616; 604 |
| p99 | 701; 691; 696 | 732; 686; 712 |
| max | 716; 700; 733 | 738; 691; 720 |
| CPU a block, ms | 279; 281; 260 | 303; 257; 264 |
| Memory, MiB | 79.8; 79.4; 79.6 | 81.5; 80.2; 81.0 |
| Received | 1.28; 1.30; 1.28 | 1.28; 1.30; 1.28 |
| Sent | 2.00; 2.05; 2.04 | 2.03; 2.07; 2.01 |
| Datagrams received a block | 8,282; 8,434; 8,282 | 8,296; 8,410; 8,289 |
| Seconds that the machine's cores waited for their host | 0.4; 2.6; 0.2 | 14.0; 0.2; 0.6 |

No run broke a promise or lacked a delivery, and the devnet gave no warning.

- **The median p99 rose by 16 ms,** and two of three runs were above all of 0.4.0's. The third was below all of them, and the worst had a crowded host. So a loss of up to about 20 ms is neither shown nor ruled out.
- **Memory rose by 1.4 MiB,** with ranges that do not overlap.
- A run lasts 35 s with ten blocks, so it shows nothing of a full window, such as the reading of stored blocks once a minute. It does not time the 201.

## The default devnet

`rhizome devnet` of each installed binary, in turns on another such machine: 24 nodes, a polluter, and a node that loses its disk. 0.5.0 is `f3298900` here. No run broke a promise.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| p50, ms | 579; 578; 567 | 579; 570; 593 |
| p99 | 718; 705; 713 | 692; 680; 722 |
| CPU a block, ms | 255; 248; 238 | 235; 228; 263 |
| Memory, MiB | 84; 84; 85 | 93; 93; 93 |
| The emptied node's catch-up, s | 3.6; 3.6; 3.6 | 3.6; 3.4; 3.6 |

**The median node takes 9 MiB more here,** which we did not trace. In the last run of 0.5.0 the host was crowded, and the devnet warned of that.
On 20 cores that other programs kept full, three more runs of 0.5.0 broke `on-time` and `recovers`, with a p99 of 2.0 to 8.4 s. 0.4.0 did not run there.

## 3,000 simulated nodes

The first two builds, by [the manual's command](../docs/testing.md#against-earlier-versions). Each run took 44 to 49 core-minutes, so there are only two seeds. Each cell has 0.4.0, and then 0.5.0.

| Producer | p50, ms | p99 | max | Received | Sent | Datagrams received | Datagrams sent |
|---|---|---|---|---|---|---|---|
| Frankfurt | 580 → 580 | 668 → 680 | 693 → 743 | 1.32 → 1.31 | 1.96 → 1.95 | 8,553 → 8,483 | 12,690 → 12,587 |
| Singapore | 670 → 675 | 741 → 751 | 863 → 857 | 1.32 → 1.32 | 1.94 → 1.90 | 8,594 → 8,569 | 12,613 → 12,361 |

The p99 rose by 12 and 10 ms, which is less than a reshuffle can move it. Datagrams fell by up to 2 %. No delivery was missing.
**0.5.0 broke `neighbours` on both seeds, and 0.4.0 only on Singapore's.** We did not trace that. It may be [the open bug](bugs/k09-more-than-twelve-peers.md) on another draw.

## What a healthy run does not show

Each bug's file has its own cost. These are the largest, and most were not timed.

| Cost | For |
|---|---|
| All nodes upgrade together, and a roll-back takes empty directories. | Protocol 13 and format 10 |
| A producer that has lost its disk, and a standby, sign nothing until the operator gives a height. Every start takes two more round trips. | [Numbered starts](numbered-starts.md#costs) |
| A 404 is a 503 while a third of the stake is away, or an archive is silent. | [RC2](bugs/rc2-one-restored-witness-denies-a-block.md), [B20](bugs/b20-silence-counts-as-no.md) |
| A witness with an old or empty disk is out of office until it has copied its window. | [Custody](custody.md) |
| A follower or a hidden member is not ready while over half of its pins are down. | [CO4](bugs/co4-one-lying-pin-denies-a-block.md) |
| A node may keep several windows on its disk: of inherited blocks, abandoned ones and those after a leap. | [Custody](custody.md), [leaps](leaps.md) |
| A record waits for the syncs of both logs. A segment and a remote signature take a second sync. | [B57](bugs/b57-bad-sector-needs-an-operator.md), [B16](bugs/b16-lost-segments-free-a-signed-height.md) |
| A node reads its window again once a minute, at up to 24 MB/s. | [B10](bugs/b10-rotten-file-is-never-mended.md) |
