# Which mechanisms earn their place

> **Partly superseded:** the rule for asking someone else (see [one rule for a timeout](timeouts.md)).

**A sweep that switched 38 mechanisms off in halves showed which did nothing.** One score, one rule for asking someone else and one way for catch-up to give way
replaced many.

All figures are simulated, without payloads, with 8 MiB blocks at 300 Mbit/s and 30 % loss.

## The problem

Each failure that we had met had got its own remedy. There were 18 opinions of a peer, eight reasons to ask someone else, and six ways
for catch-up to give way. An outside review switched off 18 mechanisms at once, and 126 of 127 tests passed.

## The method

We gave 38 mechanisms a switch. In each run half of them were off, in the pattern of a Hadamard matrix, and each run had a twin with the
other half off, so every run bears on every mechanism. The cases were the target at 300 nodes (128 runs), 14 attackers at 8 % of 100 nodes,
a producer ringed by hostile nodes, outages, and pauses (64 runs each). The table gives what switching one off adds to a block's p99, in ms.
The error is about 8 ms at the target and 10 to 20 under attack.

| Mechanism | Target | Where it mattered most | |
|---|--:|---|---|
| Little patience with a sender that has the generation | 75 | sinkhole 294 | kept |
| A backup parent for the rest of a stripe | 50 | sinkhole 93 | kept |
| Raising offers that are too good in most stripes | 49 | flapper 73 | kept |
| Not believing that a neighbour is far idler than the rest | 36 | sinkhole 285 | kept |
| Hedging once the block is overdue | 20 | outages 30 | kept |
| Verifying at once near a block's end | 18 | lure 38 | kept |
| Twelve pulls at most from a peer that has served nothing | 16 | | kept |
| The last pieces from a nearer peer | 14 | teaser 148 | kept |
| A neighbour's lag behind its offers | 13 | flapper 42 | kept |
| At most five stripes for a first hop | 11 | sinkhole 80 | kept |
| Replacing a neighbour that is in no tree | 4 | dialler 85 | kept |
| A first hop that passes no offer on | 3 | dialler 113 | kept |
| Little patience with a sender that has nothing | 3 | swallower 83 | kept |
| Damping flapping routes | −3 | flapper 103 | kept |
| Ignoring the subtrees of whoever subscribes to most stripes | −5 | burden 254 | kept |
| Not moving stripes during outages | | outages 52 | kept |
| Putting back a generation for each copy that is out | **−29** | | deleted |
| Putting back greedy peers; dead ends | 4; −9 | | deleted |
| Putting forward a peer's first pieces; repairs | −4; 9 | | deleted |
| Timing first hops by random neighbours; isolated first hops; their running reliability | −5; 1; −2 | | deleted |
| A trial period for new neighbours | 8 | sinkhole 54, lure −45 | deleted |
| Dating generations by later ones | 12 | | deleted |
| The producer hiding what it has not sent | 6 | | deleted |
| Loss as a cost of a route | −5 | | deleted |
| A sender that is stuck; a request lost in an outage; hedging by a deadline | 6 | outages 9; 0; 12 | deleted |
| Catch-up's own pacer; its pause when a block goes live | | 5; −4 | deleted |

We then deleted the clear cases, and ran the doubtful ones again on the smaller code. None of them showed there: all were within 3 ms at the target.

## What replaced them

- **One score** for each peer, fed by one enum of observations. A lie to the producer now ends the link at once, where the liar used to be
  tracked through the rest of the block in three places. What is left outside it is about routes (bounds, flap damping, a silent first
  hop) or about one block (who withholds, who wastes, which first hop fails).
- **One rule for asking someone else**: a request has an expected time and a timeout, and moves when another peer should be quicker than waiting.
  The old hedging worked back from a deadline of 1,250 ms, which was the promise in disguise. Now patience is short whenever nothing
  arrives, because there are then no bytes to save. In 2,000 fault mixes the deadline broke 1, the new rule 2, neither 2, and the old code 3:
  no difference that we can show.
- **One way for catch-up to give way** on each side: the lowest priority class at the sender, and withdrawing requests at the receiver.

## The result

Against `45e73f1`, paired:

| | p99 before | Change | Received |
|---|--:|--:|--:|
| 1,000 nodes, 16 fresh seeds, four cities | 661 | −6.1 ± 4.8 | +0.1 % |
| The regression suite, 200 runs | 708 | −6.6 ± 2.9 | +0.2 % |

It is not free everywhere. A victim ringed by gluttons has a p50 that is 24 ± 4 ms higher, outages cost 4 % more bytes, and 8 % of
teasers about 50 ms more.

## What we got wrong

- We also deleted catch-up's 15 % of headroom on the downlink, because it showed nothing in the live blocks' p99. That was the wrong
  figure to judge it by: without it the returning node's downlink dropped 10.5 % where it had dropped 0.2, and at 200 Mbit/s it missed its minute.
  Two long tests caught that, and it is back.
- We had thought the first copies of a pulled generation too precious to queue behind second ones. That rule cost 29 ms.
- With half of all mechanisms off, some look useful only because another is missing. Ignoring subtrees seemed to *cost* 209 ms under
  sinkholes, and we believe that is because honest nodes then take most stripes from one.

## Shedding whoever takes too much

With one score, this needed two more observations and no new mechanism. One attacker among 20 nodes for 60 blocks, one run each, in blocks for each block:

| | First six blocks | Last six, before | Last six, now |
|---|--:|--:|--:|
| What the producer sends beside a polluter | 2.2 | 3.6 | 1.8 |
| What a glutton receives | 6.9 | 6.6 | 2.6 |
| What a flooder gets to send | 4.7 | 5.1 | 1.1 |

A polluter that everyone else has cut off looks to the producer like a glutton: it takes the whole block. Our first rule, "over 70 % of the block",
missed the real glutton, whose downlink fills when it has half a block from each neighbour. What gives that one away is that it admits to
none of it. The limit on useless frames was a fixed rate, which a flooder stayed under by spreading over eleven links. Now each useful frame pays for a useless one.

Shedding is slow, because each neighbour has to find out for itself, and the glutton moves on. One that takes just under 70 % from each and reports
truly is not shed at all.
