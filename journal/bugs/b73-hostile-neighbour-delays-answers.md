# B73. A hostile neighbour can delay answers

**Status:** open. Nothing was built. **Found by:** the list of known bugs, among the costs of four fixes.

**How it showed.** By reading, and in the lab. Each costs time, and none gives a wrong answer.

| Limit | Why it stays |
|---|---|
| [A false offer turns a 404 into a 503](p08-by-hash-denies-a-block.md), and [a false list does for 3 s](u38-liar-keeps-a-height-fetching.md). | A liar looks like the only holder on a slow line. Ignoring one neighbour's offer would deny a block that exists. |
| [False blocks for absent hashes hold up other requests](u06-many-fetches-starve-each-other.md). | A block is known to be false only once it has come. The delay ends when the host stops asking for those hashes. |
| [Beside k greedy followers, another gets one part in k + 1 of its pin's ration](greedy-follower-delays-tallies.md). | That is the fair share, since the pin cannot tell need from greed. Its operator chose each follower, and can unpin one. |

**Test.** `a_liar_beside_the_only_relay_does_not_hide_a_far_holder` is expected to fail, and shows [the 503 that a liar causes](c21-false-offers-hide-a-holder.md).
The second has none, since the lab has no attacker that streams false blocks for absent hashes. Nor has the third: simulated among 64 members, three or five greedy followers never made another unready, in four runs of 27 to 46 s on a busy machine.
