# Congestion: full speed through random loss, and manners at a bottleneck

Until this work every operator had to give the true rate of a line that nobody shared. A node that was told too much took
its own drops for random loss and sent more. [The description](../docs/congestion.md) says how it works now, and the code is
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
- **B, max filter**. Send at 1.05 times the best throughput of the last ten intervals that were limited or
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
| Overload needs only a 503 | Blocks that were signed and then queued looked late everywhere, and were pulled twice: 0.54 s a block, not 0.42 | They queue before they are signed |
