# Benchmarks from 0.2.0 until 0.4.0

**History.** Each figure is of the commit that is named beside it. [The manual](../docs/testing.md#benchmarks) has the current ones.

These figures are of commit `6d0754d`, on the measured map.

```sh
just benchmarks --cities rtt.csv
```

That plays every run, and writes the tables of this page and of the README. [benchmarks.jsonl](../scripts/benchmarks.jsonl) has each run's
command and figures, and `scripts/benchmarks.py --help` says how to share the runs among machines.
[The journal](benchmarks.md) has the figures of earlier code.

Unless a table says otherwise: one 8 MiB block every 2 s, 300 Mbit/s up and down, MTU 1,500, and 30 % loss on every link in
each direction. Nodes are told neither the rate nor the loss. Times are in ms, from the start of the publish call until a client of the
receiving node sees the synced delivery. No block is dropped as warm-up.

The measured map has round trips between 47 cities (WonderNetwork's pings of July 2020), weighted by where
Ethereum's nodes are. We may not redistribute it; `rtt.csv` stands for it, and [the lab](../docs/testing.md) gives the
format. Without `--cities` the built-in map is used.

*Limit* is the p99 that no protocol could beat on the same links. *Received* and *Sent* are the median node's IP bytes over the
blocks' size. *Mixed* is the share of relayed pieces that were recoded before their generation was decoded. *Broken* lists promises.

## Simulated

The node's own protocol code, packet by packet, with CPU and disk time charged. There are no payloads, so no bytes are checked.
Each producer's city has a seed of its own, on which nothing was tuned.

### The target: 3,000 nodes, 2 % hostile, 6 blocks

The promise is a p99 of 1,500, and our aim is 700.

| Producer | p50 | p99 | max | Limit | Received | Sent | Mixed | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Frankfurt | 560 | 658 | 748 | 447 | 1.32 | 1.97 | 41% | none |
| Washington | 567 | 647 | 684 | 437 | 1.31 | 1.94 | 42% | none |
| Singapore | 648 | 716 | 842 | 495 | 1.33 | 1.98 | 39% | **`neighbours`** |
| Sydney | 712 | 778 | 966 | 473 | 1.32 | 1.95 | 39% | **`neighbours`** |

### Other networks: 1,000 nodes, 2 % hostile, 3 blocks

The p99 by the producer's city, and how far it is above the limit. **Bold is more than 200 ms above it**, which misses our aim at 300 Mbit/s and more.

| Network | Frankfurt | Washington | Singapore | Sydney | Received | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 100 Mbit/s, 30 % loss | **1,622 (+536)** | **1,681 (+605)** | **1,659 (+525)** | **1,655 (+543)** | 1.33 to 1.35 | none |
| 300 Mbit/s, 0 % loss | 529 (+178) | 532 (+192) | 553 (+155) | 565 (+187) | 1.20 to 1.25 | none |
| 300 Mbit/s, 1 % loss | 540 (+186) | 518 (+175) | 556 (+155) | 576 (+196) | 1.22 to 1.25 | none |
| 300 Mbit/s, 5 % loss | 546 (+183) | 540 (+188) | 576 (+165) | 587 (+197) | 1.25 to 1.28 | none |
| 300 Mbit/s, 30 % loss | **678 (+231)** | **654 (+217)** | **714 (+219)** | **698 (+224)** | 1.30 to 1.32 | none |
| 1,000 Mbit/s, 0 % loss | 314 (+120) | 320 (+135) | 356 (+114) | 364 (+143) | 1.28 to 1.32 | none |
| 1,000 Mbit/s, 1 % loss | 314 (+119) | 317 (+132) | 376 (+134) | 365 (+143) | 1.29 to 1.33 | none |
| 1,000 Mbit/s, 5 % loss | 328 (+130) | 331 (+143) | 395 (+149) | 373 (+148) | 1.30 to 1.35 | none |
| 1,000 Mbit/s, 30 % loss | 377 (+154) | 367 (+154) | 438 (+167) | 414 (+164) | 1.32 to 1.38 | none |
| 10,000 Mbit/s, 0 % loss | 289 (+155) | 297 (+173) | **385 (+204)** | 344 (+183) | 1.27 to 1.31 | none |
| 10,000 Mbit/s, 1 % loss | 289 (+154) | 316 (+192) | 376 (+194) | 352 (+192) | 1.27 to 1.35 | none |
| 10,000 Mbit/s, 5 % loss | 293 (+158) | 310 (+186) | 366 (+184) | 359 (+198) | 1.29 to 1.35 | none |
| 10,000 Mbit/s, 30 % loss | 326 (+189) | **350 (+223)** | **425 (+241)** | **410 (+246)** | 1.31 to 1.38 | none |

### A new producer every 250 ms: 1,000 nodes, none hostile, 20 blocks of 1 MiB

The same figures, by the first producer's city. Nodes know who is next. [The journal](rotation.md) has hostile nodes, and producers that nobody expected.

| Network | Frankfurt | Washington | Singapore | Sydney | Received | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 300 Mbit/s, 20 % loss | 342 (+170) | 340 (+165) | 349 (+146) | 369 (+181) | 1.35 to 1.36 | none |
| 1,000 Mbit/s, 1 % loss | 248 (+103) | 245 (+96) | 274 (+97) | 263 (+100) | 1.36 to 1.37 | none |

## Against other systems, on one machine

Real processes: 8 nodes and 6 blocks, so the p99 is the slowest of 42 deliveries. A cell has three runs, with the producer in Frankfurt,
Tokyo and Washington, and **the lowest of each run is bold**. All systems of one run had the same machine, cities and blocks.
Rhizome has its defaults. The others, but for the shards as shipped, are tuned for each network: [baselines/](../baselines/README.md) says how,
and what favours whom. *Never* is more than 10 s after the last block.
[Runs of 30 nodes](baselines.md#30-nodes) are in the journal.

| p99, ms | Rhizome | Shards, as shipped | Shards, tuned | Gossipsub | Kadcast |
| --- | --- | --- | --- | --- | --- |
| 300 Mbit/s, 0 % loss | **663**; **562**; **516** | 1,496; 1,952; 1,504 | 914; 719; 1,300 | 884; 1,005; 966 | 1,539; 1,075; 922 |
| 300 Mbit/s, 5 % loss | **603**; **576**; **552** | 2,013; 3,271; 2,096 | 1,351; 1,632; 1,391 | 1,294; 1,361; 1,258 | 1,592; 1,055; 1,100 |
| 300 Mbit/s, 30 % loss | **771**; **964**; **796** | never; never; never | 4,233; 4,199; 3,438 | 4,225; 4,475; 3,913 | 3,309; 1,216; 1,459 |
| 1,000 Mbit/s, 0 % loss | **405**; **533**; 427 | 781; 1,816; 976 | 554; 1,366; **408** | 719; 781; 728 | 705; 912; 530 |
| 1,000 Mbit/s, 5 % loss | **371**; **414**; **354** | 1,519; 3,795; 1,864 | 924; 1,295; 980 | 1,088; 1,222; 1,045 | 614; 621; 420 |
| 1,000 Mbit/s, 30 % loss | **420**; **585**; **603** | never; never; never | 3,201; 3,807; 3,516 | 3,320; 3,965; 3,908 | 1,048; 763; 990 |

| p50, ms | Rhizome | Shards, as shipped | Shards, tuned | Gossipsub | Kadcast |
| --- | --- | --- | --- | --- | --- |
| 300 Mbit/s, 0 % loss | **579**; **496**; 481 | 1,205; 1,200; 1,132 | 590; 589; **472** | 699; 758; 674 | 1,400; 877; 805 |
| 300 Mbit/s, 5 % loss | **522**; **506**; **528** | 1,523; 1,714; 1,484 | 1,178; 1,177; 1,077 | 1,092; 1,056; 1,102 | 1,422; 912; 889 |
| 300 Mbit/s, 30 % loss | **692**; **742**; **648** | 8,729; never; 5,826 | 2,941; 3,211; 2,619 | 2,925; 2,962; 2,422 | 2,816; 1,050; 1,247 |
| 1,000 Mbit/s, 0 % loss | **357**; **415**; 364 | 605; 619; 527 | 361; 622; **335** | 536; 597; 340 | 566; 549; 394 |
| 1,000 Mbit/s, 5 % loss | **334**; **356**; 339 | 886; 1,206; 659 | 759; 956; 622 | 910; 817; 870 | 498; 408; **317** |
| 1,000 Mbit/s, 30 % loss | **392**; **394**; **478** | 5,584; 15,872; 5,540 | 2,370; 2,601; 2,700 | 2,083; 2,489; 2,461 | 874; 528; 646 |

| Received | Rhizome | Shards, as shipped | Shards, tuned | Gossipsub | Kadcast |
| --- | --- | --- | --- | --- | --- |
| 300 Mbit/s, 0 % loss | 1.24 to 1.26 | 2.56 to 2.72 | 1.48 | 2.07 to 2.29 | 1.10 |
| 300 Mbit/s, 5 % loss | 1.31 to 1.34 | 2.60 to 2.72 | 1.88 to 1.89 | 3.00 to 3.59 | 1.19 |
| 300 Mbit/s, 30 % loss | 1.36 to 1.37 | 1.05 to 1.45 | 2.91 to 2.99 | 3.12 to 3.45 | 1.30 to 1.34 |
| 1,000 Mbit/s, 0 % loss | 1.23 to 1.25 | 2.57 to 2.74 | 1.48 | 2.22 to 2.46 | 1.14 |
| 1,000 Mbit/s, 5 % loss | 1.37 to 1.38 | 2.58 to 2.72 | 2.83 | 3.31 to 3.64 | 1.26 |
| 1,000 Mbit/s, 30 % loss | 1.37 to 1.41 | 1.39 to 1.68 | 2.74 to 2.78 | 3.51 to 3.78 | 1.42 |

- **A rival had the lower p50** at 300 Mbit/s, 0 % loss (1 of 3 runs); 1,000 Mbit/s, 0 % loss (1 of 3 runs); 1,000 Mbit/s, 5 % loss (1 of 3 runs).
- **A rival had the lower p99** at 1,000 Mbit/s, 0 % loss (1 of 3 runs).
- A Rhizome node took 100 to 285 ms of CPU a block.
- The machine had 8 cores of AMD EPYC with IFMA.
- It fell behind at times in 5 of Rhizome's 18 runs.
- Shards, as shipped: the machine was 10% to 62% busy, and the mean packet 0.6 to 4.0 ms late.
- Shards, tuned: the machine was 13% to 82% busy, and the mean packet 0.7 to 10.9 ms late.
- Gossipsub: the machine was 17% to 82% busy, and the mean packet 0.7 to 6.7 ms late.
- Kadcast: the machine was 10% to 53% busy, and the mean packet 0.6 to 2.9 ms late.

## What the fixes of 0.3.0 cost

Real processes on one machine of 32 cores: 40 nodes at 30 % loss, by `scripts/confirmations.py BINARY 40`. The median and range of three runs each, in turns.

| | `767bc62`, before the fixes | `9391bf7` |
|---|--:|--:|
| Delivery at p99, ms | 689 (682 to 787) | 677 (670 to 727) |
| Received, in blocks | 1.283 (1.271 to 1.290) | 1.280 (1.270 to 1.290) |
| CPU for a node and a block, ms | 325 (310 to 360) | 326 (318 to 366) |
| 201 for 8 MiB, ms | 571 (557 to 577) | 684 (681 to 756) |
| 201 for 1 kB, ms | 12 (12 to 14) | 219 (203 to 267) |
| From a start to the first 201 on loopback, ms | 140 (140 to 149) | 389 (387 to 417) |
| The same with one node down, ms | 146 (143 to 150) | 1,321 (1,315 to 1,334) |

Delivery costs what it did. A confirmation now waits for [witnesses](../docs/guarantees.md#confirmed-blocks) across the world.

## Fast chains

Simulated at `3c136249`, without payloads: `rhizome sim scenarios/profiles/NAME.toml --hollow --seed N`, for the seeds 4401 to 4403. The last row has 20 nodes, and the others 100.
The hostile nodes withhold. No block was lost. Times are in ms.

| Profile | Load | Aim | p99 | The first block's | Physical limit | Received |
| --- | --- | --- | --- | --- | --- | --- |
| `fast-leader` | 4 MiB every 200 ms, 20 % hostile | 300 | **301**; 273; 264 | 462; 345; 375 | 158 | 1.31 |
| `many-proposers` | Five of 256 KiB every 100 ms, 10 % hostile | 300 | 258; 252; 258 | 332; 351; 450 | 145 | 1.31 |
| `big-block` | 32 MiB every 800 ms, 10 % hostile | 700 | 648; 616; 634 | 644; 622; 631 | 399 | 1.23 |
| `cheap-half` | The first, with Solana's stakes and half of the seats hostile | 300, to two thirds of the stake | **314**; 205; 222 | 322; 286; 279, to all | 158 | 1.32 |
| `beside-bbr` | 8 MiB every 2 s, beside a BBR upload | 1,500 | 663; 665; 669 | | 193 | 1.30 |

The last breaks `polite`, since the producer's queue overflows.
On seed 4404, 2,000 nodes took 300 ms over the fast leader's first 12 blocks, and received 1.36. With many proposers 300 nodes took 226 ms, but **received 1.49**, where the aim is 1.4.

## A relay's CPU beside 0.3.0

Real processes: `rhizome devnet` with 16 nodes on 14 cores without AVX-512, 10 blocks of 8 MiB, 30 % loss and `single_datagrams`. The builds ran in turns, and every promise held.

| | CPU a block, ms | p99, ms |
| --- | --- | --- |
| 0.3.0 | 310; 342; 329 | 671; 677; 673 |
| `3c136249` | 233; 269; 250 | 676; 707; 718 |

That is 0.77 of the CPU, where the aim is 0.5, and a p99 that is 4 % longer. Among 298 nodes, below, the CPU is 0.94.

## Many machines

These runs are made [by hand](../docs/testing.md#runs-on-many-machines), so the command above does not repeat them.

**At full size, 3,000 nodes are late.** One run of `9de79311` had 2,994 real processes on 998 virtual machines, most with three relays on two cores, in five regions.
It had 45 blocks of 8 MiB, 300 Mbit/s, 30 % loss, 2 % hostile and an MTU of 1,500. The p50 was 1,335 ms and **the p99 1,785 ms**, so `on-time` broke: 16 % of deliveries were late.
All had the right bytes, once. The machines were about 90 % busy while a block spread, and the producer kept replacing its first hops.

These are real processes of `7b346cf` on 129 machines
in five regions, with 30 % loss, 2 % hostile and the producer in Europe. That network caps nothing, so nodes have ceilings. Each row is one run.

| Nodes | Blocks | Ceilings, Mbit/s | Run | p50 | p99 | max | Worst region's p99 | Received | Broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3,013 | 60 of 1 MiB | 37 | target | 1,029 | 1,297 | 2,624 | 1,351 | 1.91 | none |
| 3,013 | 60 of 1 MiB | 37 | kills, pauses and a partition | 1,083 | 1,433 | 1,997 | **1,513** | 2.01 | none |
| 1,005 | 30 of 8 MiB | 300 | target | 1,006 | 1,253 | 2,288 | 1,281 | 1.69 | **`on-time`**, at two nodes |

The first two are a scale model, with size and rates divided by eight. The checker does not judge `on-time` below 200 Mbit/s, and the second would have broken it.
[The journal](machines.md) has these runs, and what limited these.

**Three relays to a machine of two cores**, as Tallgrass tests it, with blocks of 8 MiB and the same network. The two versions ran in turns, three times each, with 20 blocks.

| 298 real nodes | p50 | p99 | Received | CPU a block, ms | Datagrams a block | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1,001; 998; 981 | 1,269; 1,248; 1,180 | 1.40 | 272 to 276 | 23,600 to 24,400 | **`on-time`** and **`recovers`** in the first |
| `2ce0388e` | 919; 935; 949 | 1,218; 1,152; 1,182 | 1.29 | 254 to 259 | 21,700 to 22,000 | none |

The p99 is 0.96 of 0.3.0's, where the aim is 0.7. The machines are virtual, their processors differ, and their network runs on their own cores. [The journal](three-thousand.md) says where the time goes.

## Elsewhere

| | |
|---|---|
| Under a consensus | [integrations/simplex](../integrations/simplex/README.md#against-the-engines-own-network) |
| Faults and attacks | `scripts/scenarios.py`, and [fault mixes](fault-mixes.md) |
| Policers, shared lines and overload | `scripts/internet.py` |
| The codec | `cargo bench -p rhizome-codec`, and [the journal](homomorphic-check.md) |
