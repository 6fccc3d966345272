# Guarding the delivery time

**CI plays a suite of simulations against a stored baseline, and a paired t-test decides whether times or bytes got worse.** Tests of the promises alone had
missed a loss of 137 ms.

Eighteen mechanisms could be switched off together, for 137 ms of p99 at the target, and 126 of 127 tests still passed.
The tests assert the promise, which is 1.5 s, and the p99 is about 0.7 s. So CI now plays
[a suite](../scenarios/regression/suite.txt) of 200 simulations and compares it with a stored baseline.

All figures are simulated, without payloads, on the built-in map, with the protocol of `b20fbf1`.

## The noise

A simulation is deterministic, but any change of behaviour reshuffles it. To see by how much, we played the suite three
times with a different salt in the nodes' random generators, which changes no rule. The standard deviation of the
difference in one run's p99:

| Case | ms |
|---|--:|
| The target at 300 nodes, and at 100 | 44, and 36 |
| Faults and attacks, at 24 or 40 nodes | 14 to 69 |
| Other links and loads, but for the next two | 12 to 72 |
| `fast-links` | 132 |
| `uneven-bandwidth` | 378 |

So a stored hash or an exact figure would fail on every change, and one margin for all cases would be too tight for some and
useless for others. Each row gets its own limit from its own pairs, by a paired t-test on the logarithms. A seed fixes the
cities, the roles and the faults, and pairing takes those out.

## The limit

There are 80 rows, and any of them fails the build. We drew "before" and "after" for each run from the three salts, 2,000
times, and 300 times more for each loss that we added to the target's p99:

| Limit, as a normal deviate | False alarms | Catches 10 ms | 20 ms | 30 ms | 40 ms |
|--:|--:|--:|--:|--:|--:|
| 2 | 55 % | 72 % | 96 % | 100 % | 100 % |
| 3 | 4.5 % | 18 % | 80 % | 100 % | 100 % |
| **3.5** | **1.6 %** | 8 % | 61 % | 99 % | 100 % |

Changes under 2 %, or 1 % of the bytes received, pass however certain they are. Each of the three salted batches passes against the
other two. A case with eight seeds shows only a loss of 5 to 25 %, and the two noisiest hardly any, so there are also rows
that pool all cases. Their limit on the p99 is about 15 ms.

A t-test is blind to one disastrous run, which raises the error as much as the mean. So a run that newly breaks a
promise fails the comparison by itself.

## Real regressions

The change in p99, in ms, with its standard error. Both fail the comparison, against each of the three batches.

| Switched off | 300 nodes, 16 seeds | 100 nodes, 48 seeds |
|---|--:|--:|
| Three kinds of early repair: stand-ins, top-ups from nearby, dating by later arrivals | +50 ± 6 | +26 ± 4 |
| Two doubts about advertised delays: lag and mark-up | +59 ± 12 | −19 ± 4 |

We had thought of guarding the target at 100 nodes alone, where a run costs a third as much. The second row is why both
sizes stay: a mechanism can be a small cost in a shallow tree and a large gain in a deep one.

## Limits of the guard

- The suite takes 65 to 85 core-minutes on the machines that we used, so under three minutes on 32 cores.
- What shows only at thousands of nodes, or only in real CPU time, is not covered.
- Recording a new baseline after every change would let small losses add up unseen. Record one only for a reason.

## The baseline of 0.2.0

The first baseline (`1fb8a59`) was of nodes that were told their rates. We let it go stale while congestion control, the matching of
neighbours and the new redundancy came in, and so it guarded none of them. This is what they cost together, at `7b346cf`, as means over each case's seeds.
No run breaks a promise.

| Case | p99, ms | Received |
|---|--:|--:|
| `target-300` | 679 → 693 | 1.27 → 1.30 |
| `target-100` | 675 → 669 | 1.28 → 1.29 |
| `partitions-and-pauses` | 750 → 769 | 1.33 → 1.32 |
| `rolling-restart` | 746 → 794 | 1.40 → 1.40 |
| `hub-power-loss` | 679 → 713 | 1.30 → 1.30 |
| `producer-crash` | 662 → 658 | 1.38 → 1.37 |
| `hostile-around-producer` | 887 → 839 | 1.34 → 1.34 |
| `turning-together` | 716 → 749 | 1.29 → 1.29 |
| `hostile-around-victim` | 831 → 872 | 1.35 → 1.37 |
| `hostile-producer` | 639 → 736 | 1.69 → 2.35 |
| `poisoned-catch-up` | 640 → 659 | 1.29 → 1.28 |
| `new-producer-every-block` | 657 → 697 | 1.28 → 1.26 |
| `bursty-loss` | 936 → 1013 | 1.41 → 1.58 |
| `changing-loss` | 682 → 762 | 1.24 → 1.32 |
| `uneven-bandwidth` | 1345 → 1104 | 1.30 → 1.30 |
| `one-sided-loss` | 606 → 557 | 1.21 → 1.29 |
| `lean` | 636 → 578 | 1.23 → 1.27 |
| `uneven-blocks` | 628 → 633 | 1.28 → 1.28 |
| `fast-links` | 509 → 352 | 1.19 → 1.29 |

Fast, clean and uneven links gained. The target is level, and most faults cost 20 to 50 ms more. Three losses are not worth what they bought, and
have not been explained: the bytes under `bursty-loss`, and the time under `changing-loss` and `hostile-producer`. The last now also fetches
rivals by hash, which accounts for its bytes. One slow regression was seen and not bisected: from Tokyo and Sydney, eight paired runs at 1,000 nodes
went from 484 ms at `8bf9931` to 562 at `20574cc`. Record the baseline with each change that moves it, and not at the end.
