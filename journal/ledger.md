# A ledger for each neighbour

**A relay that has a generation, is idle, and does not send it is out of all trees at once. No other excuse is examined: any other failure counts only against the neighbour's fellows.**
With timeouts that follow the loss, that took the fast leader's p99 over 24 blocks from 469 ms to 307. The first block that meets unknown withholders still takes 310 to 520.
**It does not bring the big block to 600 ms**, and a withholder with a cover lasts for 10 to 30 blocks.

This replaces the verdicts in [blame](blame.md) and [penalties](penalties.md), and amends [timeouts](timeouts.md). All figures are simulated, without payloads, in milliseconds.
Each is one run, and gaps of under 40 are noise. Other parts changed meanwhile, so compare only within a table.

## The problem

Conduct was scored 1.25 s after a block, which on a fast chain is six blocks on. Trees then moved by lottery, and each producer's forest had to learn anew.
One failure in a block was excused, so the parent of one generation of a small block was never charged. And each level of a tree waited 60 to 180 ms, which fits 30 % loss.

We added four attackers, of which three imitate an honest fault. Over the fast leader's first 8 blocks the old rules gave:

| Keeps back | And pretends | p99 |
|---|---|--:|
| A third | Nothing | 380 |
| Half | That it lacks those | 480 |
| Half | A backlog | 481 |
| Half | Outages | 433 |

## The design

Each excuse that a node accepts is a cover for an attacker, and each that it refuses convicts honest relays. So there are two ways to a strike.

- **The quick way needs a failure with no innocent twin.** The sender reports the generation and its manifest, has heard the request, states no backlog, sends nothing else, and is heard afterwards on a link without outages.
  It is watched for a round trip after the request has moved, or no far withholder would be caught.
- **The slow way takes all else**, without asking why. A neighbour must be later than the median one for three rounds. A round lasts until the neighbour is heard again, so one outage cannot fill three.

A third way came later, for [a block that is too short for three rounds](bugs/turncoat-that-was-starved-keeps-its-stripes.md).

A strike is a debt that fades, and more slowly each time. It ends no link, and at most half of the neighbours are suspects for it. A suspect's offers are ignored, so its stripes are pulled until they have a new parent.
While a node has a suspect, neighbours that have never served are dear, since the next producer's trees would otherwise meet new withholders.

The short time of a timeout is as many periods of feedback as are all lost once in a hundred times: 17 ms at 1 % loss, and the old 60 from 27 %.

## What each step gave

The fast leader, 100 nodes, 12 blocks, seed 1:

| | p99 | Block 1 | Blocks 3 to 8 | Received |
|---|--:|--:|---|--:|
| Before | 454 | 456 | about 450 at first | 1.33 |
| The ledger, and the grants of the same day | 394 | 436 | 233 to 293 | 1.33 |
| And timeouts that follow the loss | 326 | 397 | 222 to 259 | 1.36 |
| The same without a price on the untried | 330 | 388 | 237 to 319 | 1.36 |

Many proposers, 120 blocks, seed 1. Most of this p99 is the first 60 blocks, in which the withholders are found.

| | p99 | Received |
|---|--:|--:|
| The ledger and the timeouts | 363 | 1.29 |
| And a route that is 40 ms shorter is taken at once | 341 | 1.28 |
| And a hedge beyond 50 ms, and a near holder if the tree is 40 ms off | 328 | 1.29 |
| With 95 ms, 30 ms and the short time for those three | 333 | 1.37 |

The hedge and the short cut are kept for small blocks, in the last form. We have no run in which that beats the one before. It also made a fault show: the old parent's pieces were taken for a short run of the new sender,
and topped up from a third. That is fixed, and the row was not played again.

## False convictions

Pairs of honest nodes with a strike:

| | Fast leader | Outages of 150 ms, 50 nodes |
|---|--:|--:|
| The first version | 193 | 70 |
| Pieces that come after the request has ended acquit | 41 | 67 |
| Parity is not watched, and a link with outages gets no quick strike | 0 | 6 |
| Outages are read from the link's counts of losses | | 126, on seed 2 |
| They are read from gaps in packet numbers, and the request must be heard in time | | 0 and 0 |

The link's counts leave outages out on purpose, which we had not seen. In the last row the p99 was 1,055 and 1,045, against 1,083 and 1,068 before, and a node received 1.46 and 1.47 against 1.44 and 1.42.

Fifty nodes with a fifth of a core each gave no strike in five blocks. **Uneven shares of a core give about 30 slow strikes** among 31 nodes in six blocks, about as many suspects as the old rules made.
No link ended. The p99 there was 1,083 before and 1,093 to 1,153 on four later builds. Uneven lines gave 8. Beside one withholder among twelve nodes, two gave an honest relay such a strike on one seed of three.

## What failed

| Tried | Result |
|---|---|
| The hedge and the short cut for the fast leader | 336 against 362, but 1.54 received against 1.39. |
| Short patience for the big block | 31 timeouts a block against 13, and 761 against 735. Patience is now at least the seeding time, up to the old 180. |
| Short timeouts behind a shared ocean path of 500 Mbit/s | Twelve nodes received 1.40, 1.40 and 1.38 against 1.32, 1.41 and 1.31, as [patience](patience.md) had found before. A node with any narrow path now keeps the 60 ms. Five seeds of six then give 1.27 to 1.36. Seed 2 floods the path and receives 1.50, which we did not trace. |
| A suspect as the parent of last resort, at a long distance | A moved stripe kept its routes through the old first hop, and mended at leisure. The second big block took 784, and 743 once such routes were refused. |
| Taking a much shorter route at once | Nothing for the fast leader or the big block. It went when suspects' routes were refused, since a liar could use it. |
| The weaker test for loops also after a lost route | 722 against 743, but it takes offers that may come from the subtree. [The patch](../prototypes/lost-routes.patch) is against `e2cc8e43`. |
| Holding a raised distance for 200 ms, not 600 | 857 against 722. |
| Lateness as a price, before any strike, and a strike from 0.15 | Sly withholders: 345 against 395. But 1,088 against 1,034 on uneven lines, and 782 against 722 for that big block. |

[One fault](bugs/first-hops-that-were-never-judged.md) made a ringed producer far slower than before.

The short timeouts at first blinded the producer. Its neighbours fetched second copies after 45 ms, well within a first hop's limit of 90, so a withholder's generations seemed to have got on.
That first hop kept its stripes for 2 s more, and 11 blocks took 420 ms in place of 200. We guessed at too few copies, and then at parity, before we listed the copies. The limit of a generation that has had a second copy now shrinks with the short time.
With that and all of the day's other changes, the fast leader's first 12 blocks have a p99 of 264 and 279 on two seeds, and the first takes 310 and 405.

## Not done

- **The big block.** With nobody hostile, three blocks have a p99 of 648, of which the producer's uplink takes 330. Beside withholders the first takes 640 to 730, and the slowest of the first three 720 to 780.
- **A cover buys time.** Among 40 nodes with blocks of 1.4 MB, where the p99 is 197 without attackers, feigned outages cost about 10 blocks, hidden ranks 13 and a feigned backlog 28. Those take 300 to 490.
- **Single later blocks are slow.** In that scenario some take 350 to 520 beside plain withholders. We suspect one that had never been asked, and did not trace them.
- **A withholder is tested again by letting it back.** No run was long enough to show what that costs after 32 s.
- **A withholder keeps its slot**, unless it also ignores headers or takes too much.
