# Benchmarks before 0.2.0

> **History.** Superseded by [the current benchmarks](../docs/testing.md#benchmarks).

**Before 0.2.0, the simulated p99 at 3,000 nodes met the aim of 0.7 s from three cities, and missed it by 96 ms from Sydney.**

These were taken by hand at the commits that they name, mostly with nodes that were told their rates.
[docs/testing.md](../docs/testing.md#benchmarks) has the current figures. [The last section](#040-against-earlier-versions) is later, and compares this version with 0.4.0.

Unless a row says otherwise: one 8 MiB block every 2 s, 300 Mbit/s up and down, MTU 1,500, and 30 % loss
on every link in each direction. Times run from the start of the publish call until a client of the
receiving node sees the synced delivery. Every run that was made for a table is in it.

Delays are measured round trips between 47 cities (WonderNetwork's pings of July 2020), weighted by where
Ethereum's nodes are. We may not redistribute that matrix; `rtt.csv` below stands for it, and
[the lab](../docs/testing.md) gives the format. Without `--cities` the commands use the built-in map.

*Limit* is the physical limit of the p99. *Received* and *Sent* are the median node's IP bytes over the
blocks' size. *Mixed* is the share of relayed pieces that were mixed before their generation was decoded.

## Simulated

Packet by packet with real ranks and without payloads, so no bytes are checked; CPU and disk time are charged.
Each city has its own seed, and those seeds were not used for tuning on this map. Each table names its commit.
`e26f2db` had twice the spares and no [reserve](reserve.md), and `efffe3a` had no [spares](spares.md) at all.

### The target: 3,000 nodes, 2 % hostile, 10 blocks

| Run | p50, ms | p99 | max | Limit | Received | Sent | Mixed | Broken |
|---|---|---|---|---|---|---|---|---|
| 30 % loss, Frankfurt | 562 | 667 | 1,086 | 447 | 1.27 | 1.90 | 43% | none |
| 30 % loss, Washington | 580 | 676 | 931 | 437 | 1.27 | 1.86 | 46% | none |
| 30 % loss, Singapore | 636 | 694 | 916 | 495 | 1.27 | 1.87 | 43% | none |
| 30 % loss, Sydney | 691 | 796 | 1,027 | 473 | 1.29 | 1.90 | 44% | none |
| More spares and margins, Frankfurt | 564 | 654 | 893 | 447 | 1.31 | 1.98 | 40% | none |
| More spares and margins, Sydney | 687 | 744 | 822 | 473 | 1.35 | 1.98 | 40% | none |
| 20 % loss, Frankfurt | 506 | 635 | 1,092 | 407 | 1.24 | 1.63 | 53% | none |
| 20 % loss, Washington | 514 | 617 | 1,001 | 397 | 1.23 | 1.59 | 55% | none |
| 20 % loss, Singapore | 597 | 671 | 912 | 455 | 1.25 | 1.60 | 54% | none |

The first four are from `ad0147d`. Unrounded, they sent 1.903, 1.864, 1.871 and 1.901 times the block, where we allow 1.9.
The rest are from `b1153f2`, which released its reserve more readily, and where the first four took 672, 670, 690 and 772 ms.
**Keeping to 1.9 costs time.** With more spares and margins the p99 was 18 to 28 ms lower and a node sent 1.98; `e26f2db`
was like that, and gave 659, 658, 692 and 748 ms. The aim of 0.7 s is met from three cities and **missed by 96 ms from Sydney**.
These seeds are not the worst: [one that we tuned on](reserve.md#what-it-does-not-do) gives about 880 from there.

### Narrower links

At `b1153f2`, 200 Mbit/s from Singapore gave a p99 of 944 ms with nothing broken, and 150 Mbit/s from Frankfurt 1,150.
These are from `e26f2db`.

| Run | p50, ms | p99 | max | Limit | Received | Sent | Mixed | Broken |
|---|---|---|---|---|---|---|---|---|
| 200 Mbit/s, Frankfurt | 799 | 893 | 1,041 | 607 | 1.32 | 1.96 | 42% | none |
| 200 Mbit/s, Washington | 810 | 903 | 962 | 597 | 1.33 | 1.95 | 43% | none |
| 200 Mbit/s, Singapore | 864 | 928 | 1,039 | 654 | 1.33 | 1.97 | 40% | none |

These are from `efffe3a`, when the deadline held down to somewhere between 125 and 150 Mbit/s.

| Run | p50, ms | p99 | max | Limit | Received | Sent | Mixed | Broken |
|---|---|---|---|---|---|---|---|---|
| 200 Mbit/s, Frankfurt | 862 | 1,095 | 1,400 | 607 | 1.26 | 1.87 | 45% | none |
| 200 Mbit/s, Washington | 847 | 1,005 | 1,384 | 597 | 1.28 | 1.87 | 47% | none |
| 200 Mbit/s, Singapore | 920 | 1,094 | 1,311 | 654 | 1.30 | 1.90 | 45% | none |
| 150 Mbit/s, Frankfurt | 1,080 | 1,310 | 1,671 | 767 | 1.28 | 1.88 | 43% | none |
| 125 Mbit/s, Frankfurt | 1,300 | 1,550 | 1,713 | 895 | 1.31 | 1.93 | 41% | late; outside the envelope |

### What each idea is worth: 1,000 nodes, none hostile, 3 blocks

From `e26f2db`.

| Run | p50, ms | p99 | max | Limit | Received | Sent | Mixed | Broken |
|---|---|---|---|---|---|---|---|---|
| Everything on, Frankfurt | 558 | 640 | 647 | 447 | 1.33 | 1.96 | 45% | none |
| Everything on, Washington | 569 | 630 | 637 | 437 | 1.33 | 1.95 | 46% | none |
| Everything on, Singapore | 654 | 704 | 719 | 495 | 1.38 | 2.02 | 35% | none |
| No spares, Frankfurt | 571 | 712 | 769 | 447 | 1.23 | 1.81 | 46% | none |
| No spares, Washington | 590 | 707 | 805 | 437 | 1.23 | 1.80 | 47% | none |
| No spares, Singapore | 687 | 779 | 858 | 495 | 1.29 | 1.90 | 34% | none |
| Decode before sending, Frankfurt | 581 | 660 | 677 | 447 | 1.30 | 1.92 | 0% | none |
| Decode before sending, Washington | 597 | 658 | 681 | 437 | 1.30 | 1.91 | 0% | none |
| Decode before sending, Singapore | 684 | 719 | 741 | 495 | 1.37 | 2.01 | 0% | none |
| Feedback only every 200 ms, Frankfurt | 648 | 731 | 761 | 447 | 1.37 | 2.02 | 51% | none |
| Feedback only every 200 ms, Washington | 660 | 725 | 752 | 437 | 1.37 | 2.01 | 50% | none |
| Feedback only every 200 ms, Singapore | 702 | 766 | 802 | 495 | 1.41 | 2.07 | 35% | none |
| Trees built when the block starts, Frankfurt | 582 | 863 | 920 | 447 | 1.37 | 2.04 | 39% | none |
| Trees built when the block starts, Washington | 578 | 822 | 889 | 437 | 1.38 | 2.00 | 40% | none |
| Trees built when the block starts, Singapore | 659 | 1,048 | 1,148 | 495 | 1.47 | 2.14 | 34% | none |
| No offers ahead of data, Frankfurt | 2,007 | 2,371 | 2,463 | 447 | 1.71 | 3.08 | 6% | on-time |
| No offers ahead of data, Washington | 1,841 | 2,261 | 2,311 | 437 | 1.62 | 2.82 | 7% | on-time |
| No offers ahead of data, Singapore | 2,321 | 2,658 | 2,791 | 495 | 1.99 | 3.01 | 6% | on-time |
| One piece a sender in a check, Frankfurt | 615 | 762 | 796 | 447 | 1.34 | 1.99 | 65% | footprint |
| One piece a sender in a check, Washington | 622 | 759 | 808 | 437 | 1.35 | 1.99 | 66% | footprint |
| One piece a sender in a check, Singapore | 699 | 785 | 831 | 495 | 1.39 | 2.06 | 58% | footprint |
| All neighbours random, Frankfurt | 665 | 718 | 793 | 447 | 1.41 | 2.28 | 34% | none |
| All neighbours random, Washington | 660 | 701 | 735 | 437 | 1.41 | 2.26 | 36% | none |
| All neighbours random, Singapore | 725 | 770 | 851 | 495 | 1.41 | 2.24 | 34% | none |

Spares are worth about 75 ms here, and more with hostile nodes or in a small mesh. Mixing before decoding is worth
only 15 to 30 ms. Trees that are ready in advance matter far more. Feedback cannot be switched off, since nothing
would finish, so it is only slowed.

### Growth: none hostile, one seed

![Time and bytes against nodes, loss and block size](growth.svg)

From `efffe3a`. Loss and size are at 1,000 nodes. Each size is a single block.

| Run | p50, ms | p99 | max | Limit | Received | Sent | Mixed | Broken |
|---|---|---|---|---|---|---|---|---|
| 30 nodes | 626 | 763 | 763 | 447 | 1.36 | 2.21 | 24% | none |
| 100 nodes | 570 | 760 | 766 | 453 | 1.25 | 1.87 | 45% | none |
| 300 nodes | 573 | 672 | 717 | 453 | 1.24 | 1.84 | 50% | none |
| 1000 nodes | 568 | 675 | 759 | 447 | 1.25 | 1.82 | 52% | none |
| 3000 nodes | 569 | 667 | 754 | 447 | 1.25 | 1.83 | 51% | none |
| 10000 nodes | 581 | 685 | 866 | 447 | 1.25 | 1.83 | 51% | none |
| 0% loss | 396 | 529 | 585 | 351 | 1.13 | 1.16 | 45% | none |
| 10% loss | 444 | 613 | 711 | 376 | 1.24 | 1.42 | 45% | none |
| 20% loss | 506 | 624 | 689 | 407 | 1.23 | 1.57 | 55% | none |
| 30% loss | 568 | 675 | 759 | 447 | 1.25 | 1.82 | 52% | none |
| 40% loss | 683 | 784 | 943 | 500 | 1.27 | 2.18 | 46% | none |
| 64 KiB | 112 | 231 | 271 | 130 | 1.73 | 1.91 | 43% | none |
| 256 KiB | 146 | 260 | 298 | 138 | 1.39 | 1.88 | 54% | none |
| 1024 KiB | 200 | 323 | 349 | 167 | 1.29 | 1.87 | 55% | none |
| 4096 KiB | 363 | 459 | 494 | 287 | 1.26 | 1.83 | 55% | none |
| 8192 KiB | 570 | 679 | 759 | 447 | 1.25 | 1.82 | 51% | none |
| 16384 KiB | 977 | 1,083 | 1,105 | 767 | 1.24 | 1.82 | 46% | none |
| 32768 KiB | 1,853 | 1,954 | 2,021 | 1,406 | 1.26 | 1.86 | 43% | none |

Small meshes take more bytes, because more of their links are long and a long link needs a wide margin.

## Every scenario

```sh
scripts/scenarios.py devnet --nodes 40 --cities rtt.csv --out real
scripts/scenarios.py sim --nodes 300 --hollow --cities rtt.csv --out simulated
```

One run each, at `7e02d84` on real processes and `b1153f2` in the simulator. The p99 is of all deliveries, owed or not, so it includes nodes outside the envelope.

| Scenario | One machine, 40 nodes: p50, ms | p99 | Received | Broken | Simulated, 300 nodes: p50 | p99 | Received | Broken |
|---|--:|--:|--:|---|--:|--:|--:|---|
| `bursty-loss` | 921 | 1,174 | 1.50 | none | 768 | 964 | 1.42 | none |
| `catch-up` | 659 | 831 | 1.27 | none | 521 | 619 | 1.23 | none |
| `changing-loss` | 687 | 896 | 1.28 | none | 553 | 742 | 1.24 | none |
| `hostile-around-producer` | 767 | 1,217 | 1.37 | none | 586 | 734 | 1.29 | none |
| `hostile-around-victim` | 848 | 1,180 | 1.42 | none | 575 | 698 | 1.27 | none |
| `hostile-producer` | 764 | 864 | 1.72 | none | 573 | 640 | 1.55 | none |
| `hub-power-loss` | 752 | 919 | 1.36 | none | 577 | 704 | 1.29 | none |
| `lean` | 673 | 761 | 1.27 | none | 520 | 609 | 1.23 | none |
| `new-producer-every-block` | 654 | 806 | 1.34 | none | 574 | 658 | 1.30 | none |
| `one-sided-loss` | 655 | 805 | 1.26 | none | 512 | 590 | 1.21 | none |
| `partitions-and-pauses` | 629 | 803 | 1.35 | none | 556 | 768 | 1.30 | none |
| `poisoned-catch-up` | 718 | 938 | 1.31 | none | 577 | 648 | 1.27 | none |
| `producer-crash` | 747 | 1,056 | 1.46 | none | 573 | 635 | 1.37 | none |
| `remote-producer` | 865 | 933 | 1.29 | none | 829 | 890 | 1.28 | none |
| `rolling-restart` | 779 | 954 | 1.45 | none | 632 | 755 | 1.38 | none |
| `rotating-producers` | 667 | 867 | 1.32 | none | 562 | 655 | 1.27 | none |
| `showcase` | 629 | 793 | 1.33 | none | 550 | 707 | 1.28 | none |
| `target` | 729 | 888 | 1.34 | none | 582 | 691 | 1.29 | none |
| `turning-together` | 733 | 842 | 1.34 | none | 608 | 729 | 1.29 | none |
| `uneven-bandwidth` | 761 | 1,185 | 1.36 | none | 649 | 1,437 | 1.35 | none |
| `uneven-blocks` | 437 | 883 | 1.33 | none | 418 | 617 | 1.28 | none |

- `catch-up` recovered 64 missed blocks in 27.7 s on real processes, with live blocks on time.
- The pass before, at `aff0595`, broke two. `hostile-around-victim` was late, which [led to a fix](eclipse.md#neighbours-that-lead-nowhere).
  In `uneven-bandwidth` a relay used 0.26 of a core, where the footprint allows 0.25, so nodes with wide links now take on less.
- **The footprint has little slack on a slow machine.** This one's speed swings by a factor of two. In its slow spells a producer
  has used 0.25 and 0.26 of a core, and one `uneven-bandwidth` run among other work was late.
- None of 2,000 simulated fault mixes broke a promise at `b1153f2` or `ad0147d` (`rhizome sim --fault-mix 1..2000 --hollow`).
  Of the wider mixes (`--edition 2`) 8 of 20,020 did at `95a5a5f`: see [the journal](fault-mixes.md#where-it-stands).

## One machine

Real processes behind the devnet's shaper. Clients hashed every block on every node.

```sh
rhizome devnet --nodes 40 --blocks 30 --loss 0.3 --cities rtt.csv --seed 1
```

At `7e02d84`, in turns with `v0.1.0` (`299696c`, the first commit that did the whole job), on 32 idle EPYC cores **without IFMA**,
with seeds 1, 2 and 3:

| | p50, ms | p99 | Received | CPU a block, ms | Memory, MiB | Broken |
|---|---|---|---|---|---|---|
| `v0.1.0` | 1,112, 965, 988 | 1,340, 1,321, 1,310 | 1.48, 1.46, 1.46 | 609, 580, 585 | 52 | `on-time` once, footprint thrice |
| `7e02d84` | 698, 641, 663 | **746, 727, 762** | 1.32, 1.31, 1.29 | 363, 384, 379 | 80 | none |
| The simulator, on the same plans | 641, 585, 590 | 714, 677, 690 | | | | |

So the simulator is 4 to 11 % too quick there. On the slower Xeon of the pass above it was 12 % too quick at the median and 15 % at the p99.

**The aim of 200 ms of CPU a block with IFMA is missed.** The best that we have seen is 203 to 227 ms on that Xeon (`e3713ac`, scheduled
ahead of other work) and 214 on separate machines (`e26f2db`). In slow hours the same hosts took 320 to 470 ms, old code and new alike.
An idle relay takes 1 to 2.4 % of a core. [The journal](cpu.md) has the accounts.

### Half an hour with churn

```sh
rhizome devnet scenarios/long/churn.toml
```

Commit `f6274a3`, 8 nodes and 900 blocks on a busy machine, with 20 kills that brought nodes back with
intact, empty, old and damaged disks. Every promise exercised held, and the p99 was 864 ms. The nodes that
never stopped used 55 to 61 MiB in each five minutes, no node more than 182 MiB, and no disk more than 1,078 MiB.

At `b1153f2` the same run kept the footprint: peaks of 147 to 201 MiB and 1,054 MiB of disk, with no wrong, repeated or lost delivery.
We took only the peaks. **It broke `on-time` (p99 1,934 ms) and `catch-up`.** We had overloaded the machine with simulations for some
minutes: 42 of the 49 blocks over 1.5 s fell within 100 s then, and both catch-ups overlapped them. It was not run again.

### Against gossipsub and Kadcast

[baselines.md](baselines.md) has the runs, at 30 nodes. Rhizome had the lowest p99 in all twelve: at 30 % loss 0.71 to
0.74 s, against 2.9 to 7.1 s for Kadcast and 8 to 14 s for gossipsub. **It did not receive the fewest bytes.** Kadcast as a bare
tree, told the loss beforehand, received less in all twelve: 1.10 times the block against 1.21 without loss, and 1.30 against 1.32 at 30 %.

### Under a consensus

[integrations/simplex](../integrations/simplex/README.md#against-the-engines-own-network) has the time between finalised blocks among seven validators,
with Rhizome and with the engine's own network.

## Many machines

[machines.md](machines.md) has every run and its commands. These are at `7e02d84`, on four-core machines in five regions,
with 2 % hostile nodes and 30 % loss unless stated. Each is one run of 60 blocks, or 45 with power losses.

| Nodes | Machines | Relays on each | Run | p50, ms | p99 | Received | Broken |
|---|---|---|---|---|---|---|---|
| 1,000 | 253 | 4 | target | 787 | **1,031** | 1.39 | none |
| 1,000 | 253 | 4 | kills, pauses and a partition | 814 | 1,012 | 1.52 | none |
| 1,000 | 253 | 4 | 20 % loss | 772 | 954 | 1.42 | **`lean`** |
| 1,000 | 253 | 4 | the same after a fix, at `ad0147d` | 755 | 1,055 | 1.29 | none |
| 300 | 77 | 4 | target | 726 | 871 | 1.36 | none |
| 300 | 77 | 4 | kills, pauses and a partition | 744 | 907 | 1.45 | none |
| 300 | 77 | 4 | power losses | 728 | 881 | 1.33 | none |
| 300 | 52 | 6 | target | 1,104 | 1,454 | 1.58 | **`on-time`, `cut-off`** |
| 300 | 52 | 6 | kills, pauses and a partition | 1,087 | 1,454 | 1.64 | **`on-time`** |
| 300 | 52 | 6 | power losses | 1,197 | 1,776 | 1.57 | **`on-time`** |

The runs with six relays came first, and the machines were short of CPU: with four each, which is 202 nodes, the same 52 gave a p99 of 846 ms.
With a machine for each node, 52 nodes took 732 ms, and 100 took 676 at `e26f2db`.
**3,000 nodes have not run on separate machines.**

## The codec

`cargo bench -p rhizome-codec`; the figures are in [the journal](homomorphic-check.md).

## 0.4.0 against earlier versions

Real processes, by [the manual's method](../docs/testing.md#against-earlier-versions). 0.4.0 is `29bd2b0d`, and 0.3.0 is `9de79311`.
Each series had a fresh virtual machine of 32 AMD EPYC cores on a shared host, so compare only within a series. The builds took turns, the older first.
All runs have 10 blocks and one seed. Each cell has its three runs in order, and none was dropped.

| Series | Nodes | Version | p50, ms | p99 | max | CPU a block, ms | Received | Memory, MiB |
|---|---|---|---|---|---|---|---|---|
| 1 | 40 | `b20fbf1` | 623; 628; 627 | 714; 760; 752 | 732; 783; 758 | 374; 371; 372 | 1.31; 1.31; 1.31 | 82; 84; 83 |
| 1 | 40 | 0.4.0 | 621; 616; 617 | 691; 697; 690 | 698; 699; 696 | 266; 273; 263 | 1.31; 1.30; 1.30 | 125; 130; 128 |
| 2 | 40 | 0.3.0 | 605; 595; 589 | 729; 695; 690 | 759; 707; 699 | 338; 318; 319 | 1.29; 1.29; 1.29 | 101; 100; 101 |
| 2 | 40 | 0.4.0 | 612; 615; 608 | 719; 674; 718 | 758; 683; 755 | 264; 260; 265 | 1.28; 1.31; 1.28 | 126; 128; 132 |
| 2 | 16, single datagrams | 0.3.0 | 583; 591; 576 | 686; 708; 697 | 687; 709; 701 | 304; 292; 277 | 1.30; 1.30; 1.27 | 101; 101; 101 |
| 2 | 16, single datagrams | 0.4.0 | 605; 592; 590 | 726; 706; 750 | 738; 723; 760 | 235; 236; 234 | 1.32; 1.28; 1.26 | 117; 117; 113 |

In all 18 runs `right-bytes` held, no promise or limit broke, and the devnet gave no warning.

- **CPU fell** by 28 % from `b20fbf1`, and by 17 % from 0.3.0, or 20 % with single datagrams. No ranges overlap.
- **The p99 is 8 % below that of `b20fbf1`**, whose nodes were told their rates while the new ones were not. Its own runs differ by 6 %, so the gain is not far above the noise.
- **0.4.0 is no quicker than 0.3.0, and may be slower.** Its p99 was 3 and 4 % higher, with ranges that overlap. Among 40 nodes its p50 was higher in every run, by 17 ms between the medians.
- **Memory rose** by 54 % from `b20fbf1`, and by 28 % from 0.3.0, or 15 % among 16 nodes. These runs do not show why.

An earlier trial of the command had 40 nodes and 3 blocks. The p99 was 693, 718 and 731 ms at `b20fbf1`, and 700, 704 and 689 at `6b70efe5`.
CPU was 383, 377 and 387 ms against 270, 250 and 273.
