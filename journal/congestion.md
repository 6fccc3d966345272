# Congestion: full speed through random loss, and manners at a bottleneck

> **Partly superseded:** the rule for moving a limit, the baseline and the probe (see [limits](limits.md)), and the size of the window (see
> [the producer's window](producer-window.md)).

**No usual controller works at 30 % random loss with bursts that last a few round trips.** So a node finds and remembers limits for its uplink, its downlink and
each path, and takes the loss between blocks for the random loss.

Until this work every operator had to give the true rate of a line that nobody shared. A node that was told too much took
its own drops for random loss and sent more. [The description](../docs/architecture.md#congestion-control) says how it works now, and the code is
`mesh/congestion/`. Figures are simulated unless they say otherwise, with 8 MiB blocks, the first one counted, and mostly one
seed, so differences under about 5 % mean nothing.

## Why no controller could be taken off the shelf

- **Loss is no signal at 30 %, and delay is none at a policer.** That rules out Cubic, and Copa and other delay rules alone.
- **BBR** finds a policer by loss over 20 % at a steady delivery rate, which is our ordinary day. Its max filter became design B.
- **A block is over in three to ten round trips,** and then the line is idle for over a second. Nothing that creeps up to a
  rate or halves its way down arrives in time. The rate must be known before the burst, and corrected in one step.
- **The bottleneck is usually shared by all twelve links,** each of which carries too little to measure alone. A brake on each
  link had already been tried and had failed. RFC 8382 groups flows by the shape of their delays; we assume three places instead
  (my uplink, my downlink, one path), and ask only whether most links agree.

Taken from others: the experiment that separates the two kinds of loss (PCC), a model of loss as inherent plus congestive and
probing with padding (WebRTC's `LossBasedBweV2` and probe clusters), grants by the receiver (Homa), and a reordering window (RACK).
What is ours is that **the idle time between blocks is a free control experiment**: reports keep flowing then, and what they
lose is the random loss.

## Two designs

Both get the same samples, probe and grants, and differ only in `Limit::update`.

- **A, detect and cut** (kept). Compare loss with the idle baseline, and the queue with the last interval. Stay put without
  evidence; with it, cut straight to the estimated capacity.
- **B, max filter** (commit `91a36d0`). Send at 1.05 times the best throughput of the last ten intervals that were limited or
  congested, or 0.95 times if a queue stands. It is a fifth of the code, and has no thresholds to speak of.

| p99 in ms, and what the worst queue dropped | A | B |
|---|--:|--:|
| 1 % loss | 605 | 610 |
| Mixed lines, 30 % loss | 815 | 813 |
| 150 Mbit/s, 250 ms of queue | 1,075 | 1,097 |
| 150 Mbit/s, policer | 1,087, 9 % | 1,182, 12 % |
| Rates halved, 25 ms of queue | 1,239 | 1,201 |
| Rates halved, policer | 1,189, 11 % | 1,266, 19 % |
| Ocean of 100 Mbit/s | 2,081, 7 % | 2,036, 20 % |
| One node with 50 Mbit/s | 1,643 | 1,633 |
| Uneven lines | 675, 5 % | 687, 37 % |
| Outages of 150 ms, of 20 ms | 967, 948 | 1,017, 959 |
| Loss that changes | 827 | 1,372, late |

B is as fast on steady lines. It loses on manners, because the maximum of noisy samples is above the capacity, and a policer's
bucket makes every burst begin with such a sample. And when random loss sets in, throughput falls and B follows it down, having
no way to ask why. We then kept working on A only, so B never had the later fixes to the samples.

## Finding the rate before the first block

200 nodes at 30 % loss, the range over all nodes:

| Line | Estimate, Mbit/s |
|---|--:|
| 300 Mbit/s, 25 ms of queue | 299-302 |
| 300 Mbit/s, policer | 269-325 |
| 150 Mbit/s, 5 ms of queue | 133-169 |

The first version stopped at the first train that fell short and confirmed it at the same rate. That left 3 to 5 % of nodes at
88 Mbit/s: after a second of life the baseline is itself a guess, and its error repeats. Now the rate doubles until a fifth is
missing, and the trains that did pass calibrate the baseline.

Searching again after every restart and cut broke `polite` in 31 of 151 fault mixes, whose blocks are so small that padding was
most of the traffic. Hence its budget of 2.5 % once blocks flow.

## Where it stands

**Unknown rates** (`scripts/internet.py sim`, 30 % loss). The p99 with nothing told, and with exact ceilings:

| Mbit/s | 5 ms of queue | 25 ms | 250 ms | Policer |
|---|--:|--:|--:|--:|
| 150 | 1,050 / 1,068 | 1,036 / 1,065 | 1,038 / 1,065 | 1,071 / 1,096 |
| 200 | 835 / 888 | 828 / 888 | 828 / 888 | 832 / 872 |
| 1,000 | 369 / 385 | 378 / 385 | 378 / 385 | 397 / 386 |
| 10,000 | 332 / 340 | 332 / 340 | 332 / 340 | 341 / 340 |

A mixture gives 722 / 745. Ceilings cost a little, because a downlink's is divided into grants from the first packet on.
The target at 300 nodes went from 650 ms, told its rates, to 645 ± 4 (16 seeds). What got slower is what takes a rate by
surprise: `changing-loss` from 630 ms to about 780, and `rolling-restart` from 720 to about 820, since a restart forgets the rate.
When all rates are halved the p99 is 886 ms. Reordering 30 % of packets raises the bytes from 1.31 to 1.32 times the block.

**Twelve real processes** on one machine, in network namespaces with the kernel's own TCP, 15 blocks, one run each.
That harness always gives ceilings, so they were set far too high. "Before" is `b20fbf1`.

| Case | p99 before, dropped | p99 now, dropped |
|---|--:|--:|
| All lines 100 Mbit/s, 5 ms of queue, told 1,000 | never, 86 % | 1,269, 3 % |
| The same, 25 ms | 4,222, 76 % | 1,201, 0 % |
| The same, 250 ms | 1,520, 21 % | 1,158, 0 % |
| The same, policer | never, 84 % | 1,190, 6 % |
| One node with 50 Mbit/s, 60 blocks | misses 42 | misses none, 1,741 |
| Ocean of 500 Mbit/s | 863, 40 % | 756, 3 %, no ping lost |
| Ocean of 100 Mbit/s | 28,905, 90 % | 3,434, 23 % |

The last row's drops and its p99 are those of the first two blocks: from the fifth on, a block took 1.1 to 1.3 s.
Three other runs had a p99 of 1,826, 3,289 and 3,546 ms.
On the wider ocean, Cubic kept 28 and 74 Mbit/s in two runs (315 alone, 1.3 before), and BBR 267 and 250 (234 alone).

**Short of CPU** (`short-of-cpu` in the devnet, on eight cores that the shaper shares). With 28 nodes the p99 was 1,398 ms before this
work, 1,683 with it, and 1,418 once late timers excused delay. The bytes were 1.53, 1.62 and 1.56 times the block, so `lean` never held.
Forty nodes need more than the 2 s between blocks. Before, all ten arrived, with a p99 of 28 s. Now one run of two had a p99 of 4.9 s,
and **the other collapsed after two blocks**, with the shaper a second late and its sockets overflowing.

**Fault mixes.** Of the third edition, which draws real networks, 68 of 150 still break `polite`, against 118 before, and
7 are late, against 4. Of the first two editions, 2 of the last 3,250 broke a promise. Seeds that still fail: in the second edition
8453 (`polite`, a downlink), 8889 (`on-time`, cause not looked for) and 1318577; in the fourth, 23 (`polite`, a downlink drops 11.5 %).

## Wrong guesses

| We thought | What happened | Now |
|---|---|---|
| Any interval with excess loss gives a capacity | When random loss set in, each cut made the next look necessary: down to 4 Mbit/s, and 15 s a block | A light load cuts little; a cut is on trial |
| The trial can compare loss before and after | A real bottleneck's drops went into the baseline, and stayed | It compares throughput, which a bottleneck keeps and random loss does not |
| The median link speaks for the uplink | Neighbours' downlink queues ratcheted 100 Mbit/s down to 62. A node with most links over the ocean went from 1,000 to 25 | More than two thirds must agree, and shortfalls add up before a cut |
| The best throughput seen is a floor for the uplink | Noise inflates a maximum, as in B | Only receivers use such a floor |
| A busy interval with less loss than the baseline should replace it | With outages of 20 ms the lucky intervals won, and all others looked congested: p99 1,845 ms | The baseline is averaged |
| A long run of lost packets is an outage | A full queue drops such runs too, so nodes hedged, and sent more into it | An outage needs silence as well |
| Grants can price the producer's first hops | Prices flapped, and control traffic rose fivefold | A toll that depends on the path's limit alone |
| One flat toll for a narrow path | Stripes piled up on one ocean link: p99 3,125 ms | The toll grows with each stripe: 2,162 ms |
| Trees are what crosses the ocean | Pulls did. A block crossed 3.2 times | Sixteen times the toll on pulls: 1.5 times |
| A parent on a narrow path should be excused for lateness | An attacker could then feign a narrow path, and withhold for free | Only a node's own downlink excuses |
| 1 Mbit/s is a safe floor for a path | Beside BBR every link sank to it and stayed | 4 Mbit/s, which is rude but finite |
| One clean sample ends a trial | With a baseline a little too low, one in eight is clean by luck. Cut followed cut, down to 21 Mbit/s, and the slow mesh was never idle again | Four in a row |
| Late feedback may always sharpen a cut | Each sharpening made the next sample late too, and the trial never came | Only what left before the cut |
| A starved host looks like a narrow line, and may be treated as one | Its delay does not fall with the rate, and small bursts cost more CPU. Forty real nodes on eight cores delivered 2 blocks of 10 | The node's own late timers excuse delay |
| Overload needs only a 503 | Blocks that were signed and then queued looked late everywhere, and were pulled twice: 0.54 s a block, not 0.42 | They queue before they are signed |

## Overload: a window for the producer

The window's size and its ages [have been replaced](producer-window.md).

Overload was carried at 67 to 72 % of the links' capacity, with 1.64 times the bytes. The producer's uplink set the pace, but the busiest
relays carry more than it does. Their queues grew, everything looked late, and 78 generations a block were fetched twice.
With 24 nodes, where the links could carry a block in 415 ms:

| | ms a block | Received |
|---|--:|--:|
| Before | 600 to 650 | 1.69 |
| No hedges while the downlink is busy | 570 | 1.61 |
| No timeouts either, for 2 s | 610, uneven | 1.31 |
| A fixed pace, 1.25 times slower | 505 | 1.33 |
| A window on what the neighbours lack | 510 | 1.32 |
| A window, a slower stated pace, and no parity | 475 | 1.27 |

The fixed pace is on the edge of collapse, and right for one mesh only. The window and no parity were kept (`5c79c82`): `overload-1.2` and `overload-2`
deliver 90 and 91 % by the checker, which allows the last block 1.5 s, and the next blocks take 0.6 s. At `64a69f2` they deliver 96 and 97 %,
and twelve real processes on one machine, offered twice what 100 Mbit/s can carry, 92 %. A producer with 1,000 Mbit/s among
relays with 300 still gets only 73 %, since each single block outruns them. The checker used to lose sight of a backlog once a `PUT`
waited, so clients now record when a block was due.

## Manners: what helped, and what did not

The failures of `polite` in the third edition are about half shared bottlenecks, a quarter downlinks and a quarter uplinks.
Most are a surprise that is over before any feedback can act: a restart, or a rate that falls twentyfold under a block of 2 MB.

| Cause | Change | Effect |
|---|---|---|
| Nothing bounded what twelve senders sent before the first cut | Every link always has a grant | Fourth edition: 4 of 100 seeds broke `polite`, and now 1. It costs the target about 8 ms of 607 (60 nodes, 8 seeds) |
| A restart forgot the rate, and probed amid small blocks | Rates are remembered | 6 nodes at 40 Mbit/s: a restarted uplink drops 1 to 3 %, where 12 of 40 seeds were over 10 |
| The probe saw a narrow ocean, and ignored it | It sets the path's limit, assuming symmetry | Ocean of 100 Mbit/s: p99 from 2,320-2,540 ms to 1,580-1,660. Twelve real processes in the devnet: 1,726 and 1,754 ms, with 5 and 6 % dropped |
| Control packets alone could cut a downlink to 4 Mbit/s | A trickle is no sample | Seeds 1617134 and 2100697 of the second edition are on time |
| The confirming round was too close to the estimate to show anything | It is a quarter above | Four rounds instead of six |
| The probe took a neighbour's Cubic queue for its own, and found 1 Mbit/s | It starts from the standing queue | Third edition, seed 119: 10 s instead of never |

Grants with short bursts cost the target 25 ms, and with long ones they overflowed narrow paths. So a grant says which kind it is.
Dividing the downlink by all requests alike let a crowd of early blocks starve the honest one (`crowders`: 1,513 ms), so the nearest block weighs more (1,080).
Granting only while several blocks are wanted did nothing, since one late block floods a node just as well.

**The third edition did not improve:** 68 of 150 seeds break `polite`, against 70. Every rule that helped there cost time inside the envelope:

| Of the first 100 seeds | `polite` broken | `on-time` broken | Why not |
|---|--:|--:|---|
| Before | 44 | 1 | |
| Any limit cut by one sample of 50 ms | 34 | 1 | False cuts at 30 % loss. When all rates are halved, receivers blame their paths for the senders' uplinks, and 2 seeds of 8 are late |
| Much the same, with no waiting for doubtful loss and no regard for the downlink | 28 | 10 | Late |
| Much the same, with deeper cuts and a lower floor | 33 | 7 | Late |

Letting a path's first cut fade within seconds cured most of the halved case, but a site's line then dropped 14 to 24 % instead of 8. Raising limits
fourfold a step found a trebled line one block sooner, and a policer then dropped 18 % instead of 9.

Three mechanisms were switched off in the hope of deleting them, and all three pay. Without the sharpening of a cut by late feedback, a policer
drops 12 %. If a few links may cut the uplink below half, a producer in Sydney needs 3.0 s instead of 1.4. Without the downlink's priority over paths,
both are cut for one queue. So the controller is no smaller than it was.

## Short of cores: worse than before, and we do not know why

The audit's `lines` confines twelve real nodes to one core, after phases with policers and a shared path, and offers a block every 0.75 s.
This is the share of what the core can do that the median node got, with two runs side by side on each machine:

| Controller | Runs, % |
|---|---|
| Before these changes (`32c134b`) | 53, 34, 82, 28, 48 |
| With them (`64a69f2`) | 21, 22, 28, 27, 24 |
| Never cut by one sample | 26 |
| No grants until there has been congestion | 28, 0 |
| Both | 24 |
| No limits from the probe | 57 |
| All three, and no pooling of the links' losses | 0 |
| No cuts while the host is starved, and limits that fade within seconds | 10, 10, 12, 12 |

Both controllers break `stable`, and the new one by more. No single part explains that, and single runs vary too much to rank them. Cutting less made it worse, so the next thing to try is
grants that follow the CPU. The simulator shows none of it. The new one was kept for what it gains inside the envelope. Two of five real runs of the target's links with twelve nodes were also about
100 ms slower with it, for no reason that we found.

## What is still wrong

- **`polite` under surprises,** as above. Also, at `04f9ed5`, seeds 8453 of the second edition, and 46, 327, 2100128 and 2100203 of the fourth, where a downlink drops 11 to 29 %.
- **Simulated BBR starves us,** since it keeps a shared queue full: on an ocean of 100 Mbit/s blocks never arrived, nor do some in seeds 68 and 104 of the
  third edition. Beside the kernel's BBR they took 2 to 3.4 s. Copa's competitive mode is the known answer. Cubic, for its part, keeps almost nothing of that ocean.
- **Policers drop 6 to 11 %,** at the edge of `polite`: each probe upwards is paid for in drops. So does the ocean of 100 Mbit/s.
- **Limits rise by one step a round trip.** When lines go from 100 to 300 Mbit/s and loss from 5 to 30 %, the next blocks take 1.7 to 2.4 s, 1.4 to 1.6 s, and then
  under 1.3 s. Before, the third still took 1.7 to 2.1 s. With no change in loss it is a block slower than before.
- **A node that is never idle has no baseline.** It assumes up to 35 %, and relies on queues and on the trial. One that is idle behind a bottleneck that others flood takes that for random loss.
