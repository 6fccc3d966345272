# Patience that follows the block's time on the wire

> **History.** Wholly superseded by [one rule for a timeout](timeouts.md).

**Patience was made a third of the block's time on the wire, from 120 to 260 ms.** That helped only the worst runs.

All figures are simulated, with 8 MiB blocks and 2 % hostile nodes on the measured cities. Times are in milliseconds.
*Excess* is the p99 less the physical limit, with the first block weighted as one in six.

## The problem

Once [parity](redundancy.md) covered the everyday failures, the worst runs were those in which a hostile relay held more stripes than that, in the
first block. Everyone below it then [waited 260](repair.md) before asking elsewhere. That figure was found at 300 Mbit/s and 30 % loss, where honest queues are
long. At 1,000 Mbit/s the whole block takes half of it.

## What we do

A queue builds only while the producer sends. So patience is a third of the time that the block takes through the producer's uplink or the
node's own, whichever is slower, and from 120 to 260.

Two sweeps at 400 nodes, before congestion control, put the gain of 120 over 260 at 17 ± 3 and that of 60 over 140 at 22 ± 4, each for about 1 % of the bytes. With
congestion control, and a shorter wait for a node to which nothing comes, less was left. Eight paired seeds, 400 nodes, with a least patience of 60
and fewer copies of manifests:

| Mbit/s, loss | Mean excess before | Change | The worst run, before and after |
|---|--:|--:|---|
| 300, 0 | 137 | −6 ± 5 | 204, 162 |
| 300, 30 % | 191 | −6 ± 5 | 290, 267 |
| 1,000, 30 % | 160 | −17 ± 13 | 371, 264 |
| 10,000, 1 % | 153 | −2 ± 2 | 193, 187 |

So it is for the worst runs. Among 30 nodes it gained nothing: from −6 ± 7 to +18 ± 10.

## The version that lost

A least patience of 60 (`0bbce54`) failed the test in which twelve nodes at 1,000 Mbit/s share an ocean path of 500. Its queue is in nobody's
uplink, and nodes asked twice across it. The mean of six seeds, with 18 % of parity:

| Least patience | Received | p99 |
|---|--:|--:|
| 260 | 1.39 | 707 |
| **120** | 1.42 | 728 |
| 60 | 1.46 | 766 |

With the parity that twelve nodes now get, 120 receives 1.36. Timing how late generations really come, as TCP times its round trips, should beat any floor. We did not build it.

We also added each node's slack to its patience, so that those near the producer would wait longest. That gained 8 ± 3 at 300 Mbit/s and lost 17 ± 8 at 1,000.
