# Repair: when to stop waiting, and whom to ask instead

> **Partly superseded:** patience and outages (see [one rule for a timeout](timeouts.md) and [asking for what is lacking](lacking.md)), and the thirteenth peer
> (see [twelve peers](twelve-peers.md)).

**One patience for everybody either pulls many generations twice or waits too long for a withholder, so nodes nearer to a stall act first.** Under outages, the
gain came from asking several peers at once.

The trees bring nearly everything when loss is independent. What they fail to bring is pulled from
another neighbour. Every pull made too early arrives twice, and every one made too late is in the p99.
The code is `mesh/order/`. All figures are simulated, with 8 MiB blocks at 300 Mbit/s.

## Patience

*This part and the next are superseded by [one rule for a timeout](timeouts.md).*

When a relay stalls, everything below it is late at once, and if all of those nodes move, the mesh
pays for the generation many times over. One patience of 80 ms for everybody gave 12-15 false stalls
a node and block, and a p99 of 859-874 ms against 801 ms with 200 ms (500 nodes, Frankfurt, 30 % loss).
But 200 ms at every level is too slow for a withholder.

So patience is graded. A node whose supplier says that it has the generation and sends nothing acts
first. Trunks act next, and leaves last, by which time they have usually been served. The neighbour
that stands in gets the rest of the lane too. With that, 2 % withholders cost about 1.2 stalls a node
and block, and 0-40 ms, at 300 nodes.

## Outages

`scenarios/bursty-loss.toml` turns each link off, one direction at a time, for 150 ms in every 500. A
generation is a burst of little more than a millisecond, so it is lost whole and redundancy is no help.
A pull needs both directions, so about half of all pulls fail or are held up.

Replacing an order one at a time had a geometric tail: p99 2.0-2.3 s at 40 nodes. Leaving the old
orders standing once two had failed gave 1.5-1.7 s, and up to 2.0 s from Singapore. That still broke
the promise, and about a fifth of all bytes arrived twice.

We then logged every order, burst and arrival, and read the histories of the slowest generations.
They showed two things.

1. **Stand-ins had wrecked the trees.** Each outage moved the rest of a lane to some other neighbour,
   whose link was no better and who was often no nearer the producer. Within 400 ms few lanes ran where
   the routes had put them, and generations wandered over five to eight hops, waiting at each.
2. **The slowest nodes were far from all their neighbours**, 125 to 315 ms there and back. Their
   neighbours had the generation by about 900 ms. Then three or four pulls failed one after the other,
   and each took a round trip to find out.

A node now notices when outages are common: two of its links have each lost 16 packets in a row in the
last 10 s. Independent loss does not do that, so the plain case is untouched. In such a storm:

- A late generation is pulled, but its lane stays, unless the supplier has been silent for 250 ms.
- Lateness is held against a supplier only if it has delivered nothing of the block.
- A number of further `tries` must always fit before a `deadline`. So an order has a share of the time
  left to itself, and then the next is placed, whatever became of it. Early in a block, and between near
  neighbours, that is longer than a pull takes and costs nothing. A far node late in a block ends up
  with five orders standing. `lean` is about the median node, and these are few.

40 nodes, measured cities, the producer in Frankfurt, Singapore, Washington and Sydney; the mean of
the four runs, of 4 or 5 blocks each. Differences of 50 ms are within the noise.

| At 30 % loss | p50 | p99 | Received |
|---|---|---|---|
| Before | 1,082 | 1,694 | 1.43 |
| 8 tries before 1,400 ms | 939 | 1,278 | 1.55 |
| The same, but stand-ins as before | 1,008 | 1,312 | 1.53 |
| 14 tries, and no dating by later generations | 968 | 1,344 | 1.67 |
| **3 tries before 1,250 ms**, the wait starting afresh when the supplier gets the generation | 990 | 1,272 | 1.42 |
| The same, but old orders always stand once the block is overdue | 950 | 1,292 | 1.53 |
| 2 tries before 1,100 ms | 1,002 | 1,284 | 1.45 |
| 5 tries before 1,400 ms | 970 | 1,268 | 1.46 |

So the parallel orders are the gain, and keeping the lanes adds little beside them. Eight tries broke
`lean` at 20 % loss (1.43, and 1.49 at worst), where three give 1.33. Duplicates are mostly orders that
both came good: a cancellation takes as long as an order, and is lost as often.

These made no difference that we could measure, and were taken out again:

- Passing over a neighbour whose statuses show that it has stopped hearing us (p99 1,272 with, 1,269
  without).
- Calling a link out after 45 ms instead of 70, with more pulls on trial and a smaller grudge (1,278).
- Moving lanes back from their stand-ins once the storm is noticed (1,365 with, 1,329 without, on the
  first two blocks of six other runs).
- Not dating a generation by later ones that have arrived: fewer duplicates (1.40) but slower (p50 1,040).

Our first suspect was the header's pace. The link leaves outages out of its loss estimate, so the pace
is too quick and everything looks late. We left it: the lanes that met no outage really do run at that
pace. Two hostile neighbours can fake a storm by skipping packet numbers. That costs their victim some
duplicates and its stand-ins, and a withholder is still marked down.

At 300 nodes the scenario's p99 is 1,144 ms (ten blocks, Frankfurt). With outages of 15 and 50 ms it is
about 1,200 ms at 40 nodes. The first block after a start is the slowest, because keepalives are too
sparse to show outages, and on a small mesh with a remote producer it can still pass 1.5 s.

## Catching up beside live blocks

A node in Sydney that had missed 64 blocks took 37-40 s to fetch them (16 nodes, 20 % loss), and its live
blocks took up to 1.5 s meanwhile. We guessed that it made way for live blocks too long, and fetched too
few at once. Changing both gave 37 s again.

Its log showed the real cause. It stopped ordering when a live header came, but a round trip's worth of
orders was still to be served, on top of the live block. The downlink's queue overflowed. Senders took
that for loss and for a narrow path, so they sent 50 pieces for 32 and slowed down. The node took it for
outages, and ordered more. A live block came in nearly twice over.

Now a supplier pauses catch-up for a round trip when a block goes live, the node withdraws its orders in
that time, and it resumes at its own pace, which leaves a little of the downlink unused.

| Two runs; Sydney is the first | 64 blocks, s | Slowest live delivery, ms |
|---|---|---|
| Before | 36.7, 27.0 | 1,342, 967 |
| Eight blocks at once instead of four; pause and withdraw | 35.9, 26.7 | 1,034, 770 |
| And 15 % headroom | 34.0, 29.9 | 965, 770 |
| **And resuming for the last fifth of the live block** | 30.8, 27.8 | 815, 770 |
| All that, but no pause and no withdrawal | 36.7, 28.5 | 1,420, 770 |
| 30 % headroom, resuming for the last 30 % | 32.5, 30.0 | 800, 770 |

## The thirteenth peer

*Superseded by [twelve peers](twelve-peers.md).*

The overlay may swap a neighbour at any time, and fault mixes kept finding ways for both to touch one
block: one that left just before the header came had already served its standing orders; a block whose
producer died was given up, and tried again with new neighbours; and a restarted node that heard a late
header took the block for new, and revived it for everyone. So the twelve are now kept for as long as a
block is unfinished, and for one more attempt, and a header is announced as old after 2 s. A stored
block is still served to any neighbour that asks, because catching up matters more than the count.

Once clients put unconfirmed blocks again, one mix in 600 found another way. A block went live a second time, 13 s after
its first, and a new neighbour that had no place among the twelve held a standing order, which it served unasked. Suppliers
are now seated before other newcomers, and one that is left out is sent a status that orders nothing. That
status can lose the race, as the same seed then showed, so a block that has been known for 2 s is sent only when asked for.

Seed 444 found one more. A peer that has failed gives up its seat, and any that left with a penalty of 300 ms counted as
failed. One had earned that by being paused. It came back, exchanged pieces, and was displaced by a newcomer, which took
its seat too. Now a seat is freed only by silence, a cut-off, or the node expelling the peer for what it did on that link.
The seed passed again on later code without this, by a shift of timing, so we proved the fix on the commit that failed.

A test with one node among thirteen scripted peers showed two more. The seats went with the block when it left memory, 1.5 s after
the last order, and a newcomer was then served from disk while the block was still live. A block now stays for its 4 s. And
pieces that a peer without a seat sent unasked were used. They are now checked, so that a polluter is still cut off, and then dropped.
We left it that a silent or expelled peer frees its seat: the promise allows replacements after a fault, and a node
that had to keep twelve withholders would miss the block.

## A fault that was not one

Three fault mixes had a block take 3.7-6.7 s after many nodes had gone down, and we took it for slow
rerouting. The log showed that the block had not been signed. In each, the producer had restarted inside
a partition with one or two other nodes, and refused to publish for want of a quorum, as it must: it
cannot tell an old disk from a good one. The checker ran the clock from the first refusal. It now
excuses exactly those refusals, and still counts any other.
