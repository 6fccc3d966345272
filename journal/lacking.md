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

As first built, the bound held however long the pulls had been open. With hostile first hops, pulls of parity that nobody had could use it all up, and the one
generation that a node lacked stayed with a withholding parent until the block was no longer live. One delivery took 4 s in four of six long runs of `hostile-around-victim`,
which only the long tests showed. We inferred this mechanism from the code and from the cure, which ended the stall on all four seeds; no trace showed the pulls. It was the mistake of this whole round again: a belief that was never tested. The bound now holds only while generations are being completed.
