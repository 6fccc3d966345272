# Sixteen small rules, switched off

**All sixteen stay.** Writing [the page of rules](../docs/rules.md) showed which had no promise or measurement of their own. Most cost a little when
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
