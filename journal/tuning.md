# Tuning through the noise

> **History.** The paired batches of [regressions](regressions.md) have replaced the script.

**Setting every knob at random in every run, with a twin set the other way, judges twenty knobs to within 5 ms in a hundred runs.** One knob at a time had shown
only noise.

All figures are simulated, with 8 MiB blocks at 30 % loss on the measured cities.

## The problem

One run's p99 moves by 40 ms with the seed, and most knobs are worth 10. Trying them one at a time, we
had concluded again and again that a knob [made no difference](spreading.md#what-made-no-difference).

## The method

Every run sets *every* knob at random to one of two values, and has a twin with all of them the other way.
A regression then judges each knob by all the runs. A hundred runs give twenty knobs to within 5 ms each,
where the same runs spent one knob at a time would give 15 or more. A script did this. It went when most
knobs became constants, and [paired batches](regressions.md) took its place.

We made three sweeps of 84 to 108 runs, at 500 or 600 nodes with 2 % hostile and two blocks. Each drew
twelve fresh seeds over six producer cities, and moved the defaults before the next. These effects were at
least twice their standard error:

| Sweep | Change | p99, ms | Received, % of the block |
|---|---|--:|--:|
| 1 | Spares from 5.5 to 10 % | −22 | +3.4 |
| 1 | Passing on a burst while it arrives | −14 | +0.7 |
| 1 | A hop counts 13 ms, not 7 | −11 | −1.0 |
| 1 | Delay counts by the subtree's size to the power 0.6, not 0.35 | −11 | −0.7 |
| 1 | Long routes count extra from 0.8 of the horizon, not 0.45 | +11 | 0 |
| 2 | Spares from 8 to 12.5 % | −27 | +2.7 |
| 2 | A hop counts 18 ms, not 11 | +22 | +0.5 |
| 2 | A producer links with any of 256 peers, [not 64](eclipse.md) | −14 | −0.5 |
| 3 | Spares from 8 to 11.5 % | −20 | +2.7 |
| 3 | The margin for a long link: 0.5, not 0.1 | −17 | +0.2 |
| 3 | Each lane counts 32 ms against a root, not 18 | +17 | +0.1 |
| 3 | The urgent margin: 1.3, not 0.6 | −14 | +1.3 |
| 3 | Room for 20 trunks at a relay, not 13 | +14 | −0.3 |
| 3 | Queues go more by age (`generation_step_ms` 0.5, not 0.1) | +13 | −0.5 |
| 3 | The margin for a trunk: 1.8, not 0.7 | −12 | +0.5 |
| 3 | The margin below full rank: 0, not −0.8 | −10 | +1.4 |
| 3 | A hop counts 12 ms, not 8 | +10 | +0.1 |

## What we got wrong

After the first sweep we narrowed the margins, because it showed no gain from wide ones. The third, made
from the narrow end, showed a clear loss, and we went most of the way back. The cost of a hop went from 4 to
13 and back to 9. A two-valued sweep gives a slope and not a minimum, and the slopes moved as
[the belief in distances](distances.md) changed underneath. With sixty effects measured, about three of
those above are likely to be chance.

Two blocks a run also gives the first block half the weight, far more than it has in service.
