# Sixteen small rules, switched off

**A first sweep of sixteen small rules kept them all.** [A second](#the-second-sweep), of 73 parts, deleted twelve, four of them from the first list.

Writing [the page of rules](rules.md) showed which had no promise or measurement of their own. Most cost a little when
removed, and four numbers seem free to go, but their removal was not shown to be safe. All figures are simulated, without payloads.

## The method

Each rule got a switch. Every run of [the suite](regressions.md) had a random half of them off, and a twin with the other half off, as in
[an earlier sweep](fewer-mechanisms.md). The table gives the change when a rule is off, in per cent, over 216 pairs at `93a756c`, with each pair's ratio
clipped at about a quarter. The standard error is 0.5 for the p99 and 0.2 for the bytes. Names such as T7 are the page's.

| Switched off | p99 | Received | Then |
|---|--:|--:|---|
| 0.1 ms a generation in the uplink's queue (S7) | **+7.2** | **+5.4** | |
| 3 ms for each second copy that an asker has had (P6) | **+1.8** | −0.1 | |
| The square cost of reaching a subtree late (T7) | **+1.7** | −0.5 | |
| Urgency by the slack, against a constant 0.5 (S5) | +1.2 | +0.2 | |
| Shorter gathering near a block's end (V5) | +0.9 | +0.3 | |
| 3 ms for each stripe taken from a parent (T7) | +0.8 | −0.2 | |
| The 8 % that the pace adds (P5) | −0.4 | +0.5 | |
| A path's limit in the advert to the producer (T13) | +0.7 | +0.2 | the suite has no shared narrow path |
| A forest for an unexpected producer of large blocks (T2) | −0.1 | −0.1 | the suite has no such producer |
| Crowding by large subtrees (T7) | −0.3 | 0.0 | costs about 13 ms among 1,000 nodes |
| Reliability as a fraction, against yes or no (P6) | +0.3 | 0.0 | a test failed |
| A place of its own for an unsent generation (P6) | +0.3 | −0.2 | a test failed |
| Answering adverts within 3 ms (T4) | +0.2 | +0.1 | a test failed |
| 1.5 ms of hysteresis (T8) | −0.2 | −0.1 | seems free |
| 5 ms on top of a repair's round trip (S5) | −0.4 | −0.1 | seems free |
| Prices of their own for partial and unrequested bursts (S5) | +0.5 | +0.1 | seems free |

## The last seven

- Among 1,000 nodes, at `8fb0f43`, removing all seven added 15 ± 4 ms to the p99 in 13 seeds. With crowding kept it was 2 ± 3 in 12. The suite's
  meshes are too shallow to show that rule.
- With all seven gone, the second block beside seven sinkholes took 1,557 ms where its test allows 1,500. With the producer's two rules and crowding back, on later code, it passed.
- With the last four gone, the block of a producer that was killed came 2.06 s after the restart, where its test allows 2. With the quick adverts back it passed.
  Each of these two is one seed, and any change reshuffles a seed, so they are reasons for caution and no more.
- The last three together, which are four numbers, moved the p99 by −2 ± 3 ms and the bytes by 0.2 % in 144 of the suite's runs at `be7607f`. But in one,
  `partitions-and-pauses` with 24 nodes and seed 3, a node exchanged pieces of block 20 with 13 peers. With nothing switched off, one of seeds 9 to 128 of that
  case broke the limit too: seed 11. So the fault is older, and **we have not traced it**. At `6d0754d` seed 11 passes, with no change that was aimed at it.
  Ten lines were not worth a run of the suite that breaks a promise.

## What we got wrong

We took the step of 0.1 ms for a tie-breaker, since the queue orders equal deadlines by generation anyway. It is the most valuable rule in the table.

## The second sweep

The first sweep asked of each rule alone whether it could go, and then stopped at one failing seed. The second gave 73 parts of the transfers and the trees a switch. Each of 2,246 runs threw a random quarter
of them, nine runs to a scenario and seed, and a regression on the differences within those nine gave each part's effect. The scenarios were the target, attacks, bursts, late and narrow lines, starved cores, rotation and
drawn disturbances. The 31 doubtful parts then had 972 more runs, with meshes of up to 300 nodes. [The timeout's parts](timeouts.md) are told separately.

These went. The figures are per cent without the part, with standard errors of 0.4 to 0.5 and 0.1:

| Deleted | p99 | Received |
|---|--:|--:|
| Redundancy, at a price of its own, for bursts below full rank | +0.3 | **−0.4** |
| 5 ms on top of a repair's round trip | 0.0 | −0.2 |
| Aiming at 0.85 of the tree delay | −0.5 | 0.0 |
| 40 ms for the subtree of a peer that pulls | −0.1 | −0.1 |
| 10 ms that a move must save | −0.6 | +0.2 |
| 100 ms against a source for each generation withheld | −0.7 | −0.1 |
| Scoring a finished block's peers early | +0.1 | 0.0 |
| 3 ms for each second copy that an asker has had | +0.2 | 0.0 |
| Queueing a burst again when its priority has fallen | −0.4 | 0.0 |
| A place of its own in the producer's queue for a silent neighbour | −0.4 | −0.1 |
| A cap on one generation's spreading time | +0.2 | +0.1 |
| 1.5 ms of hysteresis | −0.4 | 0.0 |

The 3 ms for second copies had measured +1.8 in the first sweep, and we do not know why it no longer does.

Numbers that meant the same were merged, and measured only as part of the whole:

- Four caps on a way down a tree, of 300 to 400 ms, are one of 380.
- First hops, parents and narrow paths had seven numbers for a stripe's time, and now share one function.
- Peers are scored at the deadline. The producer calls a neighbour idle after the time that makes a link silent. The least time for a try is the short timeout, scattered. An unrequested burst is priced as catch-up.

Together, after the new timeout, they moved the suite's p99 by +5 ± 2 ms and the bytes received by −0.8 %.

These looked free over all cases, and stay because one kind of case needs them:

| Kept | Without it |
|---|---|
| The tolls on narrow paths, for pulls and for stripes | +8 and +13 % of the p99 behind narrow lines |
| Shorter runs to a narrow receiver | its downlink drops 23 %, and a test fails |
| A backup parent at once, from a peer that has served; a failing first hop's place in the queue | +2 % each beside hostile nodes |
| The last six pieces from a nearer peer, in mid-burst too | +3 % under rotation |
| The handicaps of untried and incomplete sources | we suspect them of half the bytes that the new timeout saves behind a late network, but did not isolate that |
| The lag of a neighbour behind its offers (T11) | +0.1 ± 0.4 % of the p99 in 55 pairs of 100 and 300 nodes, and +0.9 % of the bytes beside liars. It may well be free, but was made for deeper trees than we ran. |

**The aim was 600 fewer lines, and this gave about a hundred.** The small rules are a line or two each. The bulk is bookkeeping for mechanisms that measure well.
