# Slow machines relay less, and finish one block at a time

**A node prices its load by how much longer than its fellows it waits for a core. A very slow one becomes a leaf, and takes one block after another.**
On 24 real machines, of which two had a hog, the p99 was 1,392 and 1,383 ms with the switch, and 1,486 without. A dead parent is no longer excused as a slow one, and a producer's backlog waits for crowded relays.

## The problem

Among [500 real machines](where-the-time-goes.md), the 11 whose hosts took over 35 % had a p50 of 1,954 ms and a p99 of 14 s. That is 2 % of the nodes, so they set the p99.
The simulator could not show it, so its machines got `stolen`: a host takes a share of each core, in bursts of 20 to 200 ms. It showed two faults.

1. **Such machines still sent 0.3 to 1 block for each.** A relay's [lag adds to its distances](crowding.md#a-slow-relays-place-in-the-trees), which moves large subtrees. Leaves go by the price of load, and an idle relay is cheap.
2. **A machine that was a sixth short of keeping up delivered almost nothing for 15 s.** It read every live block's pieces, which count as ranks at once, so it went on requesting all of them. Their checks then shared what CPU was left.

## The rules

| | Where |
|---|---|
| Adverts carry the sender's usual socket lag. Without one they are as long as before. | The wire's `advert.rs` |
| *Strain* is `((own lag + 5 ms) / (neighbours' median + 5 ms) / 1.15)^4`, from 1 to 64. It rises with a half-life of 1 s, falls with one of 12 s, and multiplies the price of the node's load. Fellows count as lagging 4 ms at least. | The neighbours' `strain.rs` |
| A pull counts twice a neighbour's lag against it. | The multicast's `download/source.rs` |
| A node is *slow* from a strain of 8 and a lag of 25 ms. It finishes the block that it has begun, then takes the newest, and verifies in series. | The mesh's `turns/focus.rs` |
| A parent that is silent for 3.5 periods of feedback, 80 ms and four times its lag gets no allowance for slowness. | The multicast's `view.rs` |
| What neighbours lack of a large block counts once more in the producer's window for each ms by which their median lag exceeds 3, up to 16 times. | Its `spread.rs` |

Prices move, and no offer is withdrawn, so a node whose neighbours are all slow keeps its routes. An earlier trial priced the lag itself, and lost 36 ms because all prices rose together.

## What each gains

These are simulated, with AVX2's costs, 49 nodes and three relays on two cores. Each cell is one run, without its first three blocks. They come from trial builds, whose constants differed a little.

| Strain | p50, ms | p99 | The slowest machine sends, in blocks |
|---|--:|--:|--:|
| Speeds of 0.45 to 0.95, seed 1: none | 1,183 | 1,395 | 0.75 |
| A power of 3 | 1,133 | 1,277 | 0.51 |
| **A power of 4** | 1,099 | 1,275 | 0.48 |
| A power of 5, with no margin for chance | 1,103 | 1,303 | 0.19 |
| Seed 2: the switch off; on | 1,136; **1,085** | 1,432; **1,235** | 1.03; 0.35 |
| Hosts take 20 to 42 %, in bursts of 2 to 30 ms: off; on | 1,319; **1,269** | 1,611; **1,395** | 0.99; 0.16 |

**Load is not more even. It follows the machines:** the relay at the 95th percentile sends 2.6 to 2.9 blocks, where it sent 2.4 to 2.7. Those are on the fastest machines, which have the time.

| `crowded/stolen.toml`: p50 and max at the machine whose host takes | 74 % | 62 % | Nothing |
|---|---|---|---|
| The switch off | 12,844; 18,069 | 1,808; 3,029 | 1,352; 1,954 |
| Slack and strain | 11,278; 16,102 | 1,951; 4,190 | 1,298; 1,572 |
| And checks in series | 12,336; 19,998 | 1,810; 2,353 | 1,283; 1,527 |
| **And one block at a time** | **5,057**; 15,652 | 1,775; 2,613 | 1,262; 1,465 |

The first machine needs about 2.3 s for a block, so some must wait until the load ends. The second needs 1.45 s as a pure leaf, so **only cheaper receiving can bring it on time.**
Checks in series show no gain here. They stay because a real thread that waits for its core gets only two batches from its workers in a turn, and that was not measured apart.

| A sixth of 61 die | p99 on seeds 1 and 2, s |
|---|---|
| Timeouts stretch for every sender | 1.48; 1.61 |
| A silent one is no source, and has less patience | 1.45; 1.54 |
| **And its requests get no stretch** | 1.25; 1.24 |

Those had 40 ms for the 80. An earlier form allowed a parent no stall at all, and cost real processes 50 to 190 ms at the median.

| A backlog after 7 s: the usual block's wait to be signed, and its time from then, s | Speeds of 0.58 to 0.9 | 0.45 to 0.7 |
|---|---|---|
| The old window | 1.0 + 1.27 | 1.3 + 1.66 |
| Shrunk by half the lag | 1.1 + **1.06** | 1.4 + 1.42 |
| By all of it | not run | 1.35 + **1.31** |

A calm block takes 0.91 s on the first. So the backlog drains as fast as before, and no longer makes its blocks slower. **They are still late by the client's clock.**
A client that calls again as soon as a block is signed waits for that block to pass, and then for its own. Only a client that waits for its 201 can avoid that.

## Real machines

137 nodes on 24 machines had AVX2, 8 MiB and 30 % loss, for 12 blocks, in turns. Two machines had a hog on each core for 55 % of the time, in bursts of 4 to 36 ms, and the host took 42 to 57 % of a third.
The build had strain and the rules for slow nodes, and not yet the rule for silent parents.

| | p50 | p99 | Max, ms | Pulled | Received, in blocks | Datagrams that the two machines' nodes sent |
|---|--:|--:|--:|--:|--:|---|
| Off | 1,129 | 1,486 | 1,648 | 21 % | 1.34 | 12,465; 8,789 |
| On | 1,083 | 1,392 | 1,467 | 14 % | 1.37 | 4,193; 3,330 |
| On, again | 1,069 | 1,383 | 1,542 | | 1.31 | 4,889; 3,907 |

Without hogs or the switch, the p50 was 977 ms and the p99 1,183 to 1,268. No real machine was too slow to keep up, so the rule of one block at a time is shown only in simulation.

## What failed

- **A focus that went by ranks** gave 6.0 s on one build and 9.7 on the next. A slow node has all the pieces long before it has checked them, so the focus goes by what is decoded.
- **A slow node that prefers near parents,** as if it had a subtree of 8, gained nothing in three pairs of runs.
- **Checks in series at every starved node** had a p99 of 2,073 ms for 1,815, in one run.
- **Shrinking the neighbours' rate, and not the window,** also changed the forecast by which calls are refused. Every third block then waited 2.1 s.
- **Real processes beside a hog on one busy machine** said nothing, since the shaper was up to 256 ms late.
