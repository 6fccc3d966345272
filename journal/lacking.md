# Ask for what is lacking, not for all that is late

A node pulls no further generation while it has as many pulls and hedges open as its block lacks generations, and eight more. Only senders that have mostly delivered count. Under outages that saves 3 % of the bytes, at no cost
in time that we could measure. This amends [repair](repair.md#outages). All figures are simulated.

## The problem

When loss comes as outages of 150 ms, nodes received 1.6 times the block. Outages make the producer release all its parity, so 263 generations are about where 199 will do.
Each of them that was late was pulled, and late in the block hedged too, even by a node that lacked ten.

## The options

`bursty-loss` with 40 nodes on the measured cities, 16 seeds. The change in the p99 has a standard error of 10 to 20 ms.

| | Received | Hedges a block | p99, ms |
|---|--:|--:|--:|
| Before | 1.61 | 105 | 1,111 |
| No more pulls than generations lacking | 1.57 | 83 | −2 |
| No more pulls and hedges than that, and eight | 1.555 | 72 | +9 |
| **The same, counting only senders that have mostly delivered** | 1.565 | 75 | −7 |
| No more pulls than are lacking, less those on schedule in the trees | 1.52 | 59 | −17 |
| No more pulls than are lacking, and a first hedge only for the last 40 | 1.52 | 34 | +58 |

Leaving out what is on schedule looked best, and is what the rule ought to mean. But a withholder's generations are on schedule until they are late. With hostile nodes around the
producer it cost 80 to 110 ms. Counting only senders that report having the generation cured that, and saved no more bytes than the simple rule.

Counting every sender cost a victim that hostile nodes surround 150 ± 29 ms, apparently because pulls that they never answer used up its allowance. Counting
only those that have delivered more often than not brought that back.

So most of the waste remains. It comes in mid-block, from hedges that both deliver, and every way of cutting those cost time.

## A stall that this caused

As first built, the bound held however long the pulls had been open, and one delivery took 4 s in four of six long runs of `hostile-around-victim`. The bound now holds only
while generations are being completed.

We first guessed that hostile first hops kept parity back. Then we took the cure out and printed the requests of the stalled node, on three seeds. All three showed the same, and it was not that:

1. A neighbour claims every generation, the ten of reserve parity included, which the producer never released.
2. The node pulls those from the liar. These pulls do not count, since the liar has delivered nothing. But each leaves the *honest* parent standing as a hedge, and that counts.
3. Nine such hedges use up the allowance of a node that lacks one generation. That one stays with the liar, its parent, although ten peers have it.

| The slowest delivery in 64 blocks, ms | Seed 1 | 2 | 3 |
|---|--:|--:|--:|
| The bound always holds | 4,015 | 4,019 | 4,097 |
| **It lapses when no generation has been completed for 120 ms** | 765 | 666 | 828 |
| Only senders that report a higher rank count | 736 | 677 | 703 |
| Only pulls younger than a round trip and 120 ms count | 808 | 666 | 716 |

All three end the stall. We kept the first for what the others would leave open, which we reasoned and did not run. A liar that first delivers one generation would be counted again under the second.
The third lifts the bound whenever pulls are slow, and so behind a full downlink, where it matters most.
