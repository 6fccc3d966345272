# Redundancy by the price of a repair, and parity by the bytes that are left

All figures are simulated, with 8 MiB blocks and 2 % hostile nodes on the measured cities. Times are in milliseconds.
*Excess* is the p99 less the physical limit, with the first block weighted as one in six.

## The problem

Margins and parity both came from tables that had been tuned at 30 % loss, and shrunk below it to save bytes.
[That made better networks slower](latency-budget.md).

## Redundancy

A burst's size is a newsvendor problem: one piece too many wastes a piece, and one too few takes a repair. With the price of a repair
counted in pieces, the best size follows exactly from the link's loss (`transfer/upload/redundancy.rs`). The price is the
repair's round trip times the nodes that would wait for it, and less while there is time in hand. One constant, 6 ms for a piece, sets the
scale. At the producer the scale is its pace, because everyone waits for its uplink.

At 30 % loss this gives about the margins that three sweeps had found by trial, which made us trust it. At 1 % loss it sends a near leaf
32 or 33 pieces, and a continent 36. The normal approximation could not have done that, since the mean number of losses there is 0.3.

## Parity

Parity goes out last, so more of it delays nobody. We expected a best share, and found none below the limit on bytes. So the rule is that
parity takes the bytes that redundancy leaves of a budget of 1.35 times the block (`produce/plan.rs`).

| 400 nodes, three blocks; excess from Sydney, Tokyo and Washington | 1,000 Mbit/s, 1 % loss | Received | 300 Mbit/s, 30 % loss | Received |
|---|---|--:|---|--:|
| The old tables | 339, 249, 297 | 1.17 | 245, 189, 175 | 1.26 |
| Redundancy by price | 320, 284, 155 | 1.17 | 240, 183, 170 | 1.26 |
| And 17 % of parity | 125, 95, 109 | 1.28 | 237, 174, not run | 1.33 |

The first change alone took the median at 1 % loss from 322 to 260, for no bytes. The p99 needed both.

Small meshes receive the most, because their links are long: margins are wide, and all parity arrives before it can be declined. They set
the constants. With 30 nodes and five blocks at 1,000 Mbit/s, the mean of four producers:

| Parity | No loss | Received | 5 % | Received | 20 % | Received |
|---|--:|--:|--:|--:|--:|--:|
| The old tables | 331 | 1.16 | 371 | 1.19 | 282 | 1.26 |
| 10 % | 145 | 1.23 | 157 | 1.29 | **178** | 1.34 |
| 14 % | 117 | 1.27 | **125** | 1.33 | 160 | 1.38 |
| 19 % | **111** | 1.31 | 113 | 1.37 | 141 | 1.43 |

## A trade-off: more parity at 30 % loss

`lean` is promised only at 20 % loss, so the share could rise again above that. `--tune parity_share=0.17` plays it. At 1,000 Mbit/s and
30 % loss the excess was 192 with 8 %, 176 with 12 % and 143 with 17 %, for 1.88, 1.92 and 1.99 sent (400 nodes, six seeds). At 300 Mbit/s,
where the uplinks are full, twice the parity was worth 10 ± 13.

We did not take it. A network with 30 % loss would then be faster than one with 20 %, for no reason but where a promise is judged.
The share stays at 10 % from 20 % loss on.
