# The producer chooses the links that every block crosses

A producer counts as needy when a relay decides whom to keep, so it gets the links that it dials. This amends [the matching](matching.md).
All figures are simulated, at the target on the measured cities, as the p99 of two blocks in milliseconds.

## The problem

Blocks from Sydney became slower by 65 ± 24 ms with the matching. Both ends of a link price it alike, by its lot and round trip. That is right between relays.
But a remote producer is the dearest link of even its nearest peers, so they dropped it, and it was left with whoever had room. On one seed, seven of its ten
neighbours were over 270 ms away. In a test it held 19 of its 32 cheapest links, and now holds 30.

## The options

| 300 nodes, eight seeds | Sydney | Sao Paulo | Tokyo |
|---|--:|--:|--:|
| Before | 746 | 799 | 718 |
| **The producer counts as needy** | 735 | 725 | 694 |
| And it ranks by round trip alone, and fills all twelve slots | 740 | 730 | 703 |
| And it keeps two random links, not four | 734 | 726 | 707 |

Among 40 nodes the gain was 35 ± 17 from Sydney and 70 ± 22 from Sao Paulo. We expected the producer to do better still by a ranking of its own, and it did not.

A discount on a producer's links would have kept the matching stable, but every hostile producer would have won a slot at every node. Need is safe because anyone can
claim it already, and it wins two slots at most. For the same reason it must not go to many: where more than one member in twelve produces, producers
would fill the slots that a node with few neighbours depends on, so none is favoured.

## At 3,000 nodes

With six blocks and three seeds each, and the rules that followed this one, the p99 is 691 from Tokyo, 728 from Sao Paulo and 780 from Sydney. The aim was 750, so Sydney misses it.
Its median is 695, which is 47 more than Sao Paulo's. [A later entry](late-blocks.md#the-slowest-hundredth-at-3000-nodes) has what the slowest wait for.

## A refusal was remembered for too long

With this change one small mesh of the tests was still swapping links after 10 s. The producer had no part in that. Two remote relays had been refused by everybody in
their first second, and avoided those peers for 5 s, although an urgent dial would have been accepted. So the swaps that they caused began only at 6 s.
A peer that refuses a plain dial is now avoided for 2 s. The time of the last swap, in nine of ten among 60 seeds:

| Nodes | 14 | 26 | 40 |
|---|--:|--:|--:|
| Before | 7.5 s | 8.0 s | 7.0 s |
| 2 s | 5.0 s | 5.5 s | 6.5 s |
| Not avoided at all | 3.0 s | 5.0 s | 7.5 s |

About one small mesh in a hundred still takes just over 10 s, as before.
