# A pin says which blocks may have been confirmed

**A node that goes by its pins, and refuses a block, has them ask their witnesses what else there is at that height.** The code is `canvass.rs` and `rechecks.rs` in `rhizome-mesh`.

**The problem.** A pin's own block does not show what was confirmed, so a follower was [ready without the winner](bugs/ready-without-the-winner.md).

## What was chosen

The pin answers with a *tally*: up to three candidates, besides which a majority held nothing, and how long ago that was. Any majority has a holder of a confirmed block, so that block is a candidate.
A block drops out once there is a majority without its holders. A tally in which over half hold one block is final, and is not asked for again. A second tier sums up its pins' tallies in the same way.

The other options were weighed by reasoning, and not built.

| Option | Why not |
|---|---|
| Pass on the name that a majority hold, or "none has one" | The pin may hear only a bare majority, in which the winner has little over a sixth of the weight. "None" would then be false. |
| The follower sends the names that it refuses | Each asker would need its own answer, and a second tier its own requests. |
| Wait for whatever one pin names | One lying pin could keep the node unready. |
| Ask after each vote, as before | Each poll would take four round trips for two. Tallies are now asked for with the poll, and a vote counts as of the older of the two. |
| Use the frames for names | They have one name for each height and no age, and they page through all the heights between two refused ones. |

## What it costs

- Nothing, unless a node that goes by its pins refuses a block at a height that a pin lists.
- If most members hold that block, its pins ask their witnesses once. Otherwise they ask with each poll while the height is among the newest 64.
- The first vote that lists such a height waits for a round trip to the pin, and one from there to the witnesses. With the poll's own, those must fit into about 2.7 s, or the node is unready for a moment.
- All of a pin's askers share one ration, and [take turns](bugs/greedy-follower-delays-tallies.md). A hostile follower takes only its share of that, and does not slow the pin's polls.
- A pin that invents a block costs a search of 5 s in each turn of the pins. After an equivocation the node can be unready for that long.
