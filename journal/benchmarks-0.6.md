# Benchmarks of 0.6.0

**0.6.0 does less work than 0.5.0, and with CPU to spare it is no quicker.** The gain in time shows only [on crowded machines](full-size-0.6.md).
0.6.0 is `4050a0dd`, which lacks the release's last fixes, and the later builds `464edfe8` and `62b26451` have most of them. 0.5.0 is `a8bd9de4`, and 0.1.0 is `b20fbf1`. [The manual](../docs/testing.md#benchmarks) has the methods. Nothing was tuned on these runs.

| Aim | Measured | |
|---|---|---|
| `devnet --nodes 40 --hostile 0.02` holds every promise | Six runs of six, real | met |
| At most 18,500 datagrams and 1.25 times the block, among 300 | 18,200 and 1.20, simulated | met |
| No defeat on a clean line | Three wins of three, real. One is by 3 ms, and its repetition would have lost by 9 | met, within the noise |
| 0.75 of the tuned RaptorCast model's p99 at 30 % loss | 0.84, real. It was 0.86 | **missed** |
| A relay takes 0.6 of the CPU of 0.5.0 | 0.72 and 0.78 in two series with AVX2, real. These machines have no IFMA | **missed** |
| 650 ms at p99 among 3,000, from Frankfurt | 681, simulated. 0.5.0 has 680 | **missed** |

Each series had a fresh virtual machine of 32 AMD EPYC cores, so compare only within a series. Its host had other tenants.
A † marks a turn, of about two minutes, in which the cores waited for the host's for 190 s or more in all. In the others they waited for 61 s at most.
Series 2 had three such turns in a row, so series 3 repeats both of the comparisons that they touched, whole. The manual has the repetition.

## 40 real nodes

Each cell has its three runs in order. The builds took turns, the older first.

| Series | Load | Version | p50, ms | p99 | max | CPU a block, ms | Memory, MiB | Received |
|---|---|---|---|---|---|---|---|---|
| 1 | Calm | 0.5.0 | 612; 603; 772† | 694; 703; 1,002† | 760; 717; 1,008† | 275; 281; 321† | 80; 81; 85† | 1.31; 1.28; 1.25† |
| 1 | Calm | 0.6.0 | 601; 619; 619 | 714; 681; 699 | 733; 715; 709 | 201; 200; 210 | 94; 95; 93 | 1.23; 1.26; 1.24 |
| 1 | `--hostile 0.02` | 0.5.0 | 593; 587; 740† | 700; 692; 959† | 734; 721; 1,056† | 286; 281; 318† | 86; 86; 90† | 1.29; 1.27; 1.24† |
| 1 | `--hostile 0.02` | 0.6.0 | 587; 593; 589 | 680; 690; 705 | 702; 708; 722 | 195; 191; 199 | 103; 99; 101 | 1.24; 1.22; 1.22 |
| 2 | Calm | 0.1.0 | 620; 2,717†; 649 | 694; 3,760†; 727 | 724; 3,980†; 740 | 361; 594†; 368 | 82; 97†; 83 | 1.31; 1.99†; 1.33 |
| 2 | Calm | 0.6.0 | 600†; 1,365†; 601 | 701†; 2,377†; 695 | 718†; 2,584†; 709 | 180†; 288†; 187 | 92†; 108†; 92 | 1.23†; 1.26†; 1.23 |
| 3 | Calm | 0.1.0 | 616; 648; 637 | 677; 822; 706 | 689; 842; 722 | 370; 380; 370 | 81; 83; 81 | 1.32; 1.32; 1.33 |
| 3 | Calm | 0.6.0 | 622; 612; 642 | 782; 690; 696 | 811; 702; 702 | 230; 204; 245 | 96; 93; 97 | 1.27; 1.23; 1.26 |
| 4 | Calm | 0.5.0 | 596; 597; 609 | 688; 689; 705 | 702; 704; 743 | 258; 260; 262 | 80; 81; 81 | 1.28; 1.28; 1.29 |
| 4 | Calm | `464edfe8` | 617; 610; 620 | 766; 694; 822 | 771; 704; 834 | 201; 193; 213 | 104; 92; 97 | 1.23; 1.25; 1.26 |
| 4 | `--hostile 0.02` | `464edfe8` | 588; 599; 594 | 698; 743; 708 | 743; 807; 746 | 191; 211; 213 | 97; 104; 102 | 1.21; 1.22; 1.22 |

In the second runs of series 2 both builds broke `on-time`, and 0.1.0 broke `footprint` too. One packet in a hundred was then over 203 and 70 ms late in the shaper. No other run broke a promise or a limit.
The hostile runs have the built-in map. Memory rose by 12 to 16 MiB, and these runs do not show why.

Series 4 looked like a regression, so series 5 played seven more pairs of the calm load. The manual has its medians.

| Version | p50, ms | p99 | CPU a block, ms | Memory, MiB | Received |
|---|---|---|---|---|---|
| 0.5.0 | 627; 638; 640; 623; 605; 645; 606 | 768; 781; 759; 713; 737; 759; 737 | 282; 279; 289; 260; 268; 284; 260 | 81 to 83 | 1.27 to 1.30 |
| `62b26451` | 617; 632; 599; 605; 619; 618; 623 | 704; 743; 697; 730; 694; 726; 715 | 198; 221; 192; 193; 204; 214; 206 | 92 to 102 | 1.22 to 1.26 |

Here 0.6.0 won six pairs of seven, but the devnet warned of a late shaper in the four slowest runs of 0.5.0. Over all 13 calm pairs it won 8, and the median p99s are 714 and 737. We claim no gain from that.

`scripts/relay_cost.py`, with its 12 nodes and single datagrams, in series 1 and, in the last two rows, 4:

| Version | Kernel | CPU a block, ms | Datagrams | Received | p99, ms |
|---|---|---|---|---|---|
| 0.5.0 | AVX2 | 253; 224; 279† | 21,582; 21,444; 20,761† | 1.31; 1.29; 1.27† | 710; 696; 713† |
| 0.6.0 | AVX2 | 183; 174; 191 | 19,308; 19,444; 19,725 | 1.25; 1.26; 1.26 | 699; 696; 720 |
| 0.6.0 | portable | 330; 361; 345 | 19,635; 19,653; 19,967 | 1.28; 1.29; 1.27 | 724; 745; 719 |
| 0.5.0 | AVX2 | 243; 270; 240 | 21,053; 21,633; 20,491 | 1.29; 1.29; 1.26 | 703; 704; 744 |
| `464edfe8` | AVX2 | 198; 181; 189 | 19,782; 19,725; 19,030 | 1.26; 1.27; 1.25 | 671; 703; 755 |

The ratio of the medians is 0.72 in series 1, and 0.78 in series 4. [The roofline](avx2-roofline.md) says what the kernels have left.

In series 3, streamed blocks took 792; 713; 729 ms at p99 from the start of the call, and received 1.26; 1.29; 1.30. Beside votes, blocks took 748; 731; 778.

## The rivals

Their settings are those of [the last comparison](baselines.md#24-nodes-and-a-model-of-raptorcast). Cells are p50 / p99 / max in ms. *Busy* is the machine, and *Late* is the mean packet in the shaper.
The runs at 30 % loss are of series 3, and the others of series 2. The clean runs from Frankfurt ended a disturbed turn, but their shaper was as punctual as in other turns.

| Load | System | Frankfurt | Tokyo | Washington | Received | Busy | Late, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 Mbit/s, 30 % loss | Rhizome | 589 / 691 / 703 | 674 / 767 / 815 | 640 / 699 / 730 | 1.24 to 1.29 |  |  |
|  | RaptorCast model, as shipped | 912 / 970 / 971 | 958 / 1,020 / 1,020 | 935 / 982 / 983 | 1.80 | 15% to 18% | 0.8 |
|  | RaptorCast model, tuned | 767 / 825 / 828 | 775 / 858 / 863 | 798 / 830 / 833 | 1.32 to 1.33 | 10% to 13% | 0.7 to 0.8 |
|  | Shards, as shipped | 3,838 / never / never | 5,315 / never / never | 4,095 / never / never | 2.35 to 2.59 | 12% to 18% | 0.8 to 1.2 |
|  | Shards, tuned | did not connect | 2,812 / 3,972 / 3,985 | 2,510 / 3,351 / 3,466 | 2.58 | 35% to 51% | 1.1 to 2.5 |
|  | Gossipsub, tuned | 2,272 / 4,012 / 4,096 | 3,305 / 4,715 / 4,814 | 2,969 / 4,411 / 4,449 | 2.90 to 2.97 | 31% to 37% | 1.0 to 1.2 |
|  | Kadcast, tuned | 2,313 / 2,604 / 2,611 | 1,817 / 5,133 / 5,171 | 2,343 / 2,732 / 2,754 | 1.30 to 1.33 | 17% to 21% | 0.7 to 0.8 |
| 1 Gbit/s, no loss | Rhizome | 212 / 334 / 335 | 310 / 361 / 363 | 239 / 325 / 331 | 1.25 to 1.27 |  |  |
|  | RaptorCast model, as shipped | 445 / 502 / 511 | 507 / 551 / 553 | 429 / 499 / 504 | 3.56 to 3.60 | 23% | 2.7 to 3.6 |
|  | RaptorCast model, tuned | 282 / 337 / 348 | 338 / 430 / 432 | 324 / 355 / 355 | 1.52 | 11% | 1.4 to 1.6 |
|  | Shards, as shipped | 509 / 735 / 739 | 606 / 1,346 / 1,409 | 518 / 727 / 870 | 3.11 to 3.29 | 24% to 25% | 2.9 to 5.0 |
|  | Shards, tuned | 292 / 367 / 373 | 333 / 427 / 433 | 327 / 372 / 374 | 1.30 | 10% to 13% | 1.5 to 2.1 |
|  | Gossipsub, tuned | 403 / 543 / 551 | 445 / 532 / 536 | 434 / 578 / 580 | 2.10 to 2.18 | 16% | 1.8 to 2.4 |
|  | Kadcast, tuned | 567 / 723 / 732 | 689 / 934 / 995 | 586 / 780 / 793 | 1.14 | 11% to 12% | 0.8 |
| Fast leader | Rhizome | 160 / 354 / 399 | 210 / 296 / 326 | 170 / 396 / 417 | 1.26 to 1.27 |  |  |
|  | RaptorCast model, as shipped | 195 / 332 / 376 | 233 / 320 / 365 | 208 / 341 / 381 | 3.54 | 57% to 59% | 1.5 to 1.6 |
|  | RaptorCast model, tuned | 178 / 297 / 305 | 209 / 323 / 329 | 190 / 321 / 329 | 1.78 | 27% to 28% | 1.1 to 1.2 |
|  | Shards, as shipped | 637 / 1,255 / 1,338 | 613 / 1,173 / 1,346 | 731 / 1,326 / 1,385 | 2.61 to 2.64 | 42% to 44% | 2.9 to 3.6 |
|  | Shards, tuned | 347 / 593 / 621 | 359 / 509 / 558 | 325 / 586 / 663 | 2.52 | 60% to 65% | 2.3 to 2.6 |
|  | Gossipsub, tuned | 460 / 831 / 901 | 563 / 823 / 871 | 632 / 957 / 1,031 | 2.28 to 2.50 | 45% to 52% | 1.8 to 2.1 |
|  | Kadcast, tuned | 379 / 1,123 / 1,335 | 505 / 1,160 / 1,612 | 414 / 842 / 979 | 1.24 | 31% to 32% | 0.9 |

The first attempt at 30 % loss, in series 2, as p50 / p99:

| System | Frankfurt | Tokyo† | Washington† |
|---|---|---|---|
| Rhizome | 604 / 743 | 680 / 750 | 870 / 983 |
| RaptorCast model, as shipped | 908 / 960 | 955 / 1,019 | never |
| RaptorCast model, tuned | 764 / 819 | 775 / 858 | 793 / 818 |
| Shards, as shipped | 4,032 / 7,786 | 4,547 / never | never |
| Shards, tuned | failed | failed | 10,002 / never |
| Gossipsub, tuned | 2,366 / 3,823 | never | 8,454 / never |
| Kadcast, tuned | 2,281 / 2,546 | 6,444 / never | 3,700 / 4,808 |

So the five runs in which neither had a late shaper give Rhizome 0.84 to 0.91 of the tuned model's p99. It lost the sixth, in which the devnet warned of 30 ms.

In series 4 `464edfe8` played the three loads without the rivals. Its p99 was 696; 786; 682 at 30 % loss, 331; 388; 341 on the clean line, and 344; 316; **502** under the fast leader.
The devnet warned of a late shaper in the last two clean runs. The 502 was not traced.

### Where Rhizome's time goes

Six more runs kept their traces. This is `rhizome explain` for the slowest node of each run's slowest block, and of its middle one, in ms.

| Load | Producer | p50 / p99 | Limit | Block | Took | Waiting | Uplink | Hops | Repair | CPU | Disk |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 30 % loss | Frankfurt | 583 / 723 | 457 | 3 | 696 | 1 | 382 | 292 | 0 | 15 | 6 |
| | | | | 2 | 684 | 0 | 357 | 236 | 72 | 15 | 5 |
| | Washington | 628 / 684 | 444 | 4 | 725 | 0 | 372 | 336 | 0 | 11 | 5 |
| | | | | 2 | 668 | 0 | 364 | 0 | 283 | 13 | 7 |
| Clean | Frankfurt | 236 / 346 | 204 | 1 | 318 | 1 | 76 | 214 | 0 | 20 | 6 |
| | | | | 5 | 311 | 1 | 82 | 111 | 85 | 24 | 9 |
| | Washington | 244 / 325 | 192 | 3 | 299 | 0 | 76 | 199 | 0 | 15 | 8 |
| | | | | 5 | 306 | 0 | 79 | 198 | 0 | 18 | 10 |
| Fast leader | Frankfurt | 163 / 367 | 174 | 12 | 400 | **95** | 43 | 244 | 0 | 12 | 7 |
| | | | | 2 | 261 | 1 | 40 | 62 | 140 | 11 | 8 |
| | Washington | 168 / 389 | 173 | 12 | 395 | **107** | 38 | 229 | 0 | 13 | 8 |
| | | | | 19 | 252 | 0 | 41 | 191 | 0 | 10 | 10 |

A trace ends with the node's sync. The client saw these blocks 1 to 35 ms later.

**At 30 % loss it is the way to the farthest node.** The aim is about 620 ms. The producer's uplink takes about 370, where the bare block needs 320. Hops and repair take about 300, where the quickest way takes 125 to 137.
CPU and disk take 20 together, so this release's savings had nothing to give here. The aim needs 80 ms less, and the hops have the most room. We tried nothing.

**Under the fast leader it is Tokyo's turn.** Its blocks, 9 to 12, took 302, 353, 381 and 401 ms in one run, and 296, 348, 380 and 404 in the other. The fourth waited about 100 ms to be accepted.
We did not trace what it waited for. [Earlier](baselines.md#where-rhizomes-time-goes) the chain's first second set the p99, and from Washington its first block still takes 353.

## Simulated

All have `--hollow` and the measured map. Datagrams are those that the median relay sends and receives for a block. CPU is what the simulator charges, so it is no measurement.

| Run | Seed | Version | p50 / p99 / max | Limit | Datagrams | Received | CPU, ms | Mixed | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000, Frankfurt | 901 | 0.5.0 | 580 / 680 / 743 | 447 | 21,070 | 1.31 | 180 | 37% | `neighbours` |
| 3,000, Frankfurt | 901 | 0.6.0 | 588 / 681 / 714 | 447 | 18,095 | 1.21 | 150 | 19% |  |
| 3,000, Singapore | 903 | 0.6.0 | 681 / 749 / 893 | 495 | 18,569 | 1.25 | 154 | 17% |  |
| 300, Frankfurt | 901 | 0.5.0 | 566 / 683 / 794 | 447 | 21,332 | 1.29 | 184 | 35% |  |
| 300, Frankfurt | 901 | 0.6.0 | 571 / 677 / 842 | 447 | 18,163 | 1.20 | 148 | 18% |  |
| 300, Frankfurt | 902 | 0.5.0 | 563 / 651 / 661 | 447 | 21,319 | 1.29 | 182 | 36% |  |
| 300, Frankfurt | 902 | 0.6.0 | 570 / 672 / 698 | 447 | 18,201 | 1.20 | 147 | 18% |  |
| 300, Frankfurt | 903 | 0.5.0 | 570 / 665 / 685 | 453 | 21,162 | 1.29 | 183 | 36% |  |
| 300, Frankfurt | 903 | 0.6.0 | 574 / 674 / 692 | 453 | 18,263 | 1.21 | 147 | 18% |  |
| `fast-leader` | 4401 | 0.5.0 | 139 / 347 / 465 | 158 | 9,782 | 1.35 | 88 | 48% | `deadline` |
| `fast-leader` | 4401 | 0.6.0 | 135 / 360 / 476 | 158 | 9,040 | 1.32 | 75 | 14% | `deadline` |
| `many-proposers` | 4401 | 0.5.0 | 158 / 320 / 557 | 161 | 726 | 1.37 | 6 | 31% | `deadline` |
| `many-proposers` | 4401 | 0.6.0 | 161 / 302 / 509 | 161 | 667 | 1.35 | 5 | 13% | `deadline` |
| `big-block` | 4401 | 0.5.0 | 630 / 749 / 799 | 446 | 70,371 | 1.29 | 592 | 31% | `deadline` |
| `big-block` | 4401 | 0.6.0 | 633 / 782 / 861 | 446 | 63,973 | 1.25 | 477 | 13% | `deadline` |
| `cheap-half` | 4401 | 0.5.0 | 171 / 340 / 433 | 157 | 12,145 | 1.32 | 97 | 47% |  |
| `cheap-half` | 4401 | 0.6.0 | 165 / 354 / 711 | 157 | 11,068 | 1.28 | 81 | 10% |  |
| `beside-bbr` | 4401 | 0.5.0 | 272 / 737 / 745 | 179 | 18,145 | 1.31 | 169 | 44% | `polite` |
| `beside-bbr` | 4401 | 0.6.0 | 285 / 656 / 669 | 179 | 17,476 | 1.33 | 140 | 14% | `polite` |
| `ten-gigabit`, 32 MiB | 1 | 0.6.0 | 327 / 426 / 426 | 161 | 59,340 | 1.20 | 462 | 4% |  |
| `ten-gigabit`, 32 MiB | 2 | 0.6.0 | 338 / 423 / 423 | 161 | 60,332 | 1.20 | 469 | 3% |  |
| `ten-gigabit`, 32 MiB | 3 | 0.6.0 | 329 / 442 / 442 | 156 | 58,889 | 1.20 | 466 | 3% |  |
| `ten-gigabit`, 128 MiB | 1 | 0.6.0 | 1,088 / 1,214 / 1,214 | 246 | 234,556 | 1.22 | 1,754 | 2% |  |
| `ten-gigabit`, 128 MiB | 2 | 0.6.0 | 1,113 / 1,249 / 1,249 | 246 | 243,667 | 1.25 | 1,811 | 2% |  |
| `ten-gigabit`, 128 MiB | 3 | 0.6.0 | 1,116 / 1,201 / 1,201 | 241 | 237,338 | 1.23 | 1,819 | 2% |  |

Among 3,000 nodes, 0.5.0 was not played again from Singapore, where it took [751 ms](#against-earlier-versions) shortly before its release. Washington and Sydney were not played at all, and `scripts/benchmarks.py` no longer has them. Sydney used to be the slowest.
The streams among 1,000 nodes, the large blocks on two cores, the confirmations and two of the fast chains' three seeds were not played either.

**The 650 ms are missed as before.** The median is 141 ms above the limit of 447 and the p99 another 93, and fewer datagrams do not shorten a path. These runs were not traced.
Half as many pieces are mixed before their generation is decoded, but far more than the 8 % that must be.

## What the manual said until now

The simulations of the first table are of `d5b886c6`, and the rivals' of `6b70efe5`. Figures that name no build are of one between 0.3.0 and 0.4.0. The fast chains' command named no measured map, and three of its limits differ from those above.

### 3,000 simulated nodes

These runs have 6 blocks and 2 % hostile nodes. The promise is a p99 of 1,500, and our aim is 700. *Mixed* is the share of pieces that were recoded before their generation was decoded, and `neighbours` is the limit of 12 peers for a block.

| Producer | p50 | p99 | max | Limit | Received | Sent | Mixed | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Frankfurt | 580 | 668 | 693 | 447 | 1.32 | 1.96 | 37% | none |
| Washington | 590 | 669 | 725 | 437 | 1.31 | 1.94 | 37% | none |
| Singapore | 670 | 741 | 863 | 495 | 1.32 | 1.94 | 36% | **`neighbours`** |
| Sydney | 710 | 772 | 853 | 473 | 1.31 | 1.94 | 37% | **`neighbours`** |

### Against other systems

These are real processes on one machine of 32 cores, in turns, with 24 nodes and 5 blocks. *Fast leader* has 16 nodes, of which six take turns to publish 24 blocks of 4 MiB, one every 200 ms, at 1 Gbit/s and 1 % loss. No node is hostile, and every delivery's hash is checked.
Rhizome has its defaults. Commonware's shards, gossipsub and Kadcast are their published crates. **RaptorCast is our model of it**, which checks no signature or proof. [baselines/](../baselines/README.md) says what was tuned, and what favours whom.

Each cell has three runs, with the producer in Frankfurt, Tokyo and Washington, and the lowest of each run is bold. *Never* is over 10 s after the last block. In the run with no result, the shards did not connect.
**Rhizome misses both of our aims**, which are half of the strongest rival's p99 at 30 % loss, and no defeat on a clean line. [The journal](baselines.md#24-nodes-and-a-model-of-raptorcast) has the medians and bytes, and says where the time goes.

| p99, ms | 300 Mbit/s, 30 % loss | 1 Gbit/s, no loss | Fast leader |
| --- | --- | --- | --- |
| Rhizome | **661**; **723**; **710** | 373; **374**; 351 | 364; **286**; 397 |
| RaptorCast model, as shipped | 960; 1,018; 974 | 507; 545; 496 | 342; 324; 335 |
| RaptorCast model, tuned | 822; 858; 812 | 331; 420; **344** | **297**; 321; **319** |
| Shards, as shipped | never; never; 7,534 | 747; 1,495; 850 | 979; 1,436; 1,152 |
| Shards, tuned | no result; 3,716; 3,278 | **329**; 563; 350 | 575; 560; 597 |
| Gossipsub, tuned | 3,853; 5,061; 4,240 | 659; 571; 605 | 968; 787; 913 |
| Kadcast, tuned | 2,574; 2,669; 2,632 | 829; 993; 794 | 1,409; 1,332; 696 |

### Against earlier versions

These are 40 real processes on an otherwise idle virtual machine of 32 AMD EPYC cores. The two release builds ran in turns, and a cell has its three runs in order.
CPU, peak memory and bytes are the median node's. No run broke a promise.

| Version | p50 | p99 | CPU a block, ms | Memory, MiB | Received |
|---|---|---|---|---|---|
| 0.4.0 | 609; 617; 612 | 701; 691; 696 | 279; 281; 260 | 80; 79; 80 | 1.28; 1.30; 1.28 |
| 0.5.0, at `becc1b65` | 633; 616; 604 | 732; 686; 712 | 303; 257; 264 | 82; 80; 81 | 1.28; 1.30; 1.28 |

**0.5.0 is about as quick as 0.4.0, and as lean.** Its median p99 is 16 ms higher, and three runs cannot tell that from noise.
The journal has [what else its fixes cost](cost-of-0.5.md), and the runs of 0.4.0 against [0.3.0](memory-0.4.md) and [the first version](benchmarks.md#040-against-earlier-versions).

These are the same two builds among 3,000 simulated nodes, on the seeds of the first table. Each cell has one run of 0.4.0, and then one of 0.5.0. Datagrams are the median relay's, for each block.

| Producer | p50 | p99 | Datagrams received | Datagrams sent | Broken |
|---|---|---|---|---|---|
| Frankfurt | 580 → 580 | 668 → 680 | 8,553 → 8,483 | 12,690 → 12,587 | none → **`neighbours`** |
| Singapore | 670 → 675 | 741 → 751 | 8,594 → 8,569 | 12,613 → 12,361 | **`neighbours`** in both |

### Fast chains

Simulated at `3c136249`, by `rhizome sim scenarios/profiles/NAME.toml --hollow --seed N` for the seeds 4401 to 4403. The last row has 20 nodes, and the others 100. Hostile nodes withhold. No block was lost, and a missed aim is bold.

| Profile | Load | Aim | p99 | The first block's | Physical limit | Received |
| --- | --- | --- | --- | --- | --- | --- |
| `fast-leader` | 4 MiB every 200 ms, 20 % hostile | 300 | **301**; 273; 264 | 462; 345; 375 | 158 | 1.31 |
| `many-proposers` | Five of 256 KiB every 100 ms, 10 % hostile | 300 | 258; 252; 258 | 332; 351; 450 | 145 | 1.31 |
| `big-block` | 32 MiB every 800 ms, 10 % hostile | 700 | 648; 616; 634 | 644; 622; 631 | 399 | 1.23 |
| `cheap-half` | The first, with Solana's stakes and half of the seats hostile | 300, to two thirds of the stake | **314**; 205; 222 | 322; 286; 279, to all | 158 | 1.32 |
| `beside-bbr` | 8 MiB every 2 s, beside a BBR upload | 1,500 | 663; 665; 669 | | 193 | 1.30 |

The last row breaks `polite`. With many proposers, 300 nodes received 1.49, where the aim is 1.4.

### Streamed blocks

The client builds each block for 300 ms in Frankfurt, and 2 % of the nodes are hostile. The runs are `rhizome sim scenarios/streaming.toml --hollow --nodes 1000 --blocks 4` and, on 32 cores, `rhizome devnet` of that scenario with `--nodes 40` and `warmup_s = 10`.
Each cell has the p99 for the seeds 1 to 3, on the measured map. The aim is 400 after the last byte, and misses are bold. No run broke a promise.

| Nodes | After the last byte | From the start of the call | The same for a block that is whole at the start | Received, streamed and whole |
| --- | --- | --- | --- | --- |
| 1,000 simulated | 375; 384; 375 | 675; 684; 675 | 664; 670; 668 | 1.32; 1.30 |
| 40 real | **427; 518; 418** | 727; 818; 718 | 752; 730; 699 | 1.30; 1.28 |

### Large blocks at 10 Gbit/s

Simulated, by `rhizome sim scenarios/profiles/ten-gigabit.toml --hollow` on a measured map, for the seeds 1 to 3: 40 nodes of four cores at 5 % loss.

| Block | Aim | p99 | On two cores | Physical limit |
| --- | --- | --- | --- | --- |
| 32 MiB | 420 | **424; 451; 443** | 625; 623; 632 | 161 |
| 128 MiB | 1,000 | **1,289; 1,294; 1,406** | 2,000; 1,977; 1,968 | 246 |

### Votes and confirmations

With `rhizome devnet scenarios/profiles/votes.toml --nodes 30` on 32 cores, each member sends all others 200 bytes twice a second beside the blocks. In three runs a vote took 118, 58 and 59 ms beyond its one-way delay at p99, and none was lost.
With `scripts/confirmations.py BINARY 40` on 32 cores, at `9391bf7`, which is before 0.3.0, a 201 took 684 ms for 8 MiB and 219 ms for 1 kB, as the median of three runs.

## A chain at its ceiling

Six leaders stream 15 MiB every 200 ms over lines of 2 Gbit/s with 1 % loss. A fifth of the nodes withhold, and a twentieth restart. Each figure is one simulated run of 24 blocks on the measured map, with CPU to spare. 0.6.0 is `741dd54e`.

| After the last byte, ms | p50 | p99 | Max | Broken |
|---|--:|--:|--:|---|
| 200 nodes, 0.5.0 | 122 | 416 | 550 | `polite` |
| 200 nodes, 0.6.0 | 132 | 435 | 816 | none |
| 2,000 nodes, 0.6.0 | 119 | 402 | 4,215 | `polite` |

**The aim of 300 ms is missed, and 0.6.0 is no quicker than 0.5.0.** The physical limit is 196 ms. What this release saves is CPU, which these nodes do not lack.
Among 200, the slowest blocks were 11 to 14, during and just after the restarts, and the first few. They were not traced.
