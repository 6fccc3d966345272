# Choosing neighbours

> **Partly superseded:** the roles, quotas and evictions (see [slots that cannot be squatted](matching.md)), and discovery and reconnection (see
> [the survey](survey.md)).

**A node keeps up to twelve neighbours, most of them near and a few random, from a pool of 256 members that a hash of the two keys allows.** The pool bounds how
many hostile members can reach one node.

A node has at most twelve neighbours. Spreading wants nearly everyone to have eleven or twelve, most of
them near because a repair costs a round trip, and a graph that then stays as it is. Against that stand
nodes that return and must have neighbours within a second or so, partitions that heal, and sixty hostile
members who can dial everyone.

All figures are simulated: the real overlay in virtual time at 30 % loss unless stated, on a made-up map of
five continents (50, 30, 15, 3 and 2 % of the nodes), with no rate caps and no blocks.
`cargo test -p rhizome-overlay --test overlay -- --nocapture --include-ignored` prints most of them; the
comparisons came from one-off variations of those tests, one seed each. They describe the graph. They do
not say which graph delivers a block soonest.

## Forming

A node probes 60 random strangers. Echoes return nearest first, so it dials as they come and waits for
nothing. Its one or two random picks are the first live ones in the survey's shuffled order, so being quick
or claiming to have room earns no place there. A request travels in the handshake and a link that is up is
a neighbour, so there is no second agreement that could go out of step with the first.

With 3,000 nodes starting at once, every node has eleven (722) or twelve (2,278) neighbours after 3 s, and
no link changes in the 17 s that follow. A quarter of the links are random, with a mean round trip of 104 ms
against 13 ms for the near ones. The farthest node is five hops from the first. The two small continents
have 6.4 and 8.0 links abroad per node without any special rule, simply because few candidates are near them.

A first survey fills six slots and each later one two more. We added this so that crowded regions would not
fill up before remote nodes' dials arrived, which turned out not to be a problem: filling all at once ends
at the same degrees just as soon. We kept it because it gives nearer links (13 ms against 20), fewer
handshakes (13.5 a node against 22.2) and under a third of the evictions.

What the shape's parameters do, at 1,000 nodes after 10 s (a *pick* is a random outbound neighbour; their
number was a setting then, and is a constant now because no deployment or test varied it):

| Change from target 11, 1.5 picks, closest of 60 | Nodes with 10 / 11 / 12 | Mean round trip of all links |
|---|---|---|
| none | 0 / 230 / 770 | 35 ms |
| target 12 | 0 / 6 / 994 | 37 ms |
| target 10 | 274 / 270 / 456 | 36 ms |
| 1 pick | 0 / 244 / 756 | 28 ms |
| 2 picks | 0 / 262 / 738 | 43 ms |
| 3 picks | 0 / 284 / 716 | 57 ms |
| closest of 8 | 0 / 274 / 726 | 65 ms |
| closest of 3 | 0 / 302 / 698 | 88 ms |
| closest of 1 | 0 / 338 / 662 | 97 ms |

A target of eleven leaves about a quarter of the nodes with a free slot, which is where a returning node
goes without evicting anybody.

Twelve roster sizes from 2 to 40, sixty seeds each at 40 % loss, were all connected after 10 s and had no
change of neighbour in the next 20 s. Nodes that start one after another would form closed groups of
thirteen if a full node could always say no. That is why a random pick may evict.

## Healing

| Event | Result |
|---|---|
| Return with an empty disk, 600 nodes | Three neighbours after 40 ms (median) on the largest continent and 490 ms on the most remote; 680 ms at worst of 147 returns. |
| Return when all 60 others are full | Three neighbours after 150 ms, ten after 3.7 s. |
| Pause of 1.5 to 20 s | Three neighbours within 150 ms of resuming. |
| 50 of 300 nodes stop | 95 % of the rest have eleven again after 2.4 s. When the 50 return together, all have three within 500 ms. |
| A continent cut off for 10 or 130 s, 80 nodes | Connected 350 to 500 ms after the heal; 67 to 100 % as many crossing links as before after 3 s. |

Neighbours lost to silence and those remembered across a restart are one list, probed twice a second for
ten minutes. A lost random pick that answers is taken back even by a full node, which drops the stand-in.
Without that, two sides of a partition that had both filled up would never meet again.

A node with no route to a producer swaps neighbours for strangers. The obvious rule has a flaw: when the
producer is down, everyone is starved, and the whole graph would churn just when nodes need it to catch up.
So the note in each echo says whether its sender is starved, and a node swaps only for one that is not.

## Hostile members

Two members may link only if a hash of their keys allows it, which leaves each node a pool of the roster.
Here 60 of 3,000 nodes dial everyone they can as the network starts, pleading need, and always claim to have
room. Nobody is shunned, since no blocks flow.

| Pool | Hostile neighbours, mean | Fewest honest neighbours |
|---|---|---|
| 1,024 | 7.8 | 0, for 68 nodes |
| **256** | 4.4 | 2, for one node |
| 128 | 2.4 | 4 |

A smaller pool is plainly safer here. We stayed with 256 because of partitions. If 3 % of the nodes are cut off
with the producer, each has on average 7.7 eligible peers among them at 256 and 3.8 at 128, and by the Poisson
formula one in 2,000 or one in 45 has none at all. Even so, **over a third of the slots go to such attackers
until they are shunned or cut off**, so the overlay relies on the layer above to judge them. At most eight
neighbours may have come by dialling us, and no caller displaces one that we chose.

Anyone can claim to be needy. Three attackers who vanish and plead again every 4 s with all of 60 full nodes
broke 90 honest links in their first round. Each caller waits four times longer for each further eviction, so
in the second minute they broke 0.7 links per node, and no random pick was ever lost. New sessions are
rationed per peer too, because each one makes the layer above start afresh.

[eclipse.md](eclipse.md) says what happened when they all aimed at one node, and why a producer now keeps to 64.

## Known limits

- The hash has no salt that changes. Someone who chooses a key after seeing the roster needs about twelve
  tries to be eligible for one chosen victim, so whoever admits members must not let them grind keys.
- In a large roster of which only a few per cent are running, the pool can leave a node with no peer.
- A neighbour that claims to have few others is never evicted for a caller. Only shunning removes it.
- Near links are chosen among the nodes that are up at the time and are never improved.
- Connectivity rests on random picks, so it is very likely and not certain. The starved rule is the backstop.
