# Redundancy by the price of a repair, and parity by the bytes that are left

**A burst's redundancy follows from the link's loss and the price of a repair.** Parity takes the bytes that redundancy leaves of a budget of 1.35 times the
block.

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

## What we got wrong: 30 nodes is not small

With those constants, twelve nodes at 1,000 Mbit/s broke `lean`. What a mesh receives besides parity falls about as one over the root of its size, so the
budget now has such a term, and the share is never under 4 %. The least and most that the median node received in six seeds, at 1,000 Mbit/s
and 20 % loss, with one hostile node and four blocks:

| Nodes | 6 | 12 | 20 | 40 |
|---|---|---|---|---|
| One share for all sizes (`978d89e`) | 1.46 to 1.60 | 1.38 to 1.46 | 1.38 to 1.43 | 1.36 to 1.39 |
| By size, with a least share of 2 % | 1.37 to 1.51 | 1.31 to 1.36 | 1.32 to 1.38 | 1.33 to 1.35 |

With no hostile node, four to eight nodes received 1.23 to 1.36. With one in four or six they can pass 1.4, as they could under the old tables, but more often.
Twelve nodes pay in time too: at 30 % loss their p99 was 649 under the old tables and 692 with 3 % of parity, in eight seeds. Sixteen were as
fast as before, and thirty were 16 ms faster. A producer that was told what its neighbours receive could do without this estimate.

We also began by counting a lost manifest as four times as dear as a lost piece. Three sweeps found no time for the 1.1 % of bytes that it cost, and it went.

## A trade-off: more parity at 30 % loss

`lean` is promised only at 20 % loss, so the share could rise again above that. `--tune parity_share=0.17` plays it. At 1,000 Mbit/s and
30 % loss the excess was 192 with 8 %, 176 with 12 % and 143 with 17 %, for 1.88, 1.92 and 1.99 sent (400 nodes, six seeds). At 300 Mbit/s,
where the uplinks are full, twice the parity was worth 10 ± 13.

We did not take it. A network with 30 % loss would then be faster than one with 20 %, for no reason but where a promise is judged.
The share stays the same from 20 % loss on.
