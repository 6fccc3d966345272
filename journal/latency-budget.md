# Where the time goes

All figures are simulated, with 8 MiB blocks on the measured cities, in milliseconds.

## The problem

At 30 % loss and 300 Mbit/s the p99 was 200 to 250 above the physical limit. On better networks it was 260 to 400
above, so that 1 % loss was slower than 30 %, and 10 Gbit/s no faster than 1.

## The method

We logged every run of pieces that was queued or sent, and when each generation was complete and decoded at each node.
For one delivery, we took the generation that made the block whole and followed its last piece back to the producer.
Every millisecond then belongs to exactly one row below. Each column is the mean over the deliveries between the
98th and the 99.7th percentile of one run, with 400 nodes, 2 % hostile and two blocks, at `45e73f1`.

| Mbit/s, loss | 10,000, 0 | 1,000, 1 % | 300, 0 | 300, 30 % |
|---|--:|--:|--:|--:|
| Producer | Tokyo | Sydney | Frankfurt | Sydney |
| The client's upload | 5 | 5 | 5 | 5 |
| Hashing, signing, writing and two syncs | 9 | 9 | 9 | 9 |
| Waiting for commitments and the producer's uplink | 8 | 52 | 183 | 255 |
| The links' delays | 229 | 202 | 141 | 231 |
| On the wire, in shapers and in sockets | 8 | 13 | 34 | 25 |
| In relays' queues | 0 | 1 | 15 | 33 |
| Manifests, verifying and decoding | 24 | 15 | 6 | 6 |
| **Repairs from the parent** | 1 | 41 | 38 | 39 |
| **The last few pieces from another peer** | 13 | 41 | 43 | 9 |
| **Waiting for a parent in vain, and pulling** | 312 | 256 | 36 | 240 |
| Restoring from parity | 5 | 6 | 8 | 8 |
| The block's hash | 2 | 3 | 2 | 3 |
| The last write and two syncs | 1 | 1 | 1 | 1 |
| Total | 617 | 642 | 518 | 863 |
| Physical limit | 146 | 201 | 348 | 453 |
| Hops | 6.3 | 8.3 | 8.4 | 6.3 |

Two blocks give the first one half the weight, and that is the block in which hostile nodes are still believed. So these
tails are worse than a longer run's. But the *median* delivery at 1 % loss had 186 of repairs in its 439 too.

## What it showed

The work itself is small: signing, syncs, verifying, decoding and hashing come to between 30 and 50. The rest of the excess is round trips.

1. A node needed 98 % of all the generations that were sent on a clean network. One failed stripe is 3 %, so one hostile relay on any of a
   node's 32 paths meant a pull, and so did a few short bursts.
2. Margins shrank with the loss. At 1 % loss a burst of 32 pieces falls short one time in four, across an ocean too. Even with no loss
   some do, because small coefficients can be dependent.
3. A pull came only after 260 of patience, whatever the rate.

[Redundancy and parity](redundancy.md) removes the first two.
