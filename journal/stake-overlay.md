# Stake in the overlay and the trees

**A link's lot is divided by stake, but for two slots that go by seat. In the trees a node avoids parents that are poorer than itself.**
With Solana's stakes and the cheapest half of the seats withholding, two thirds of the stake has a block in 190 to 320 ms, where it took 730. The aim is 300.

All figures are simulated, in milliseconds, from one run each. Unless stated they are the p99 of `two_thirds_of_stake_ms` in
`scenarios/profiles/cheap-half.toml` at 100 nodes, which in a short run is the slowest block.

| Step, each on top of the last | Blocks | Seed 1 | Seed 2 |
|---|--:|--:|--:|
| Seats count | 24 | 732 | 736 |
| Lots by stake | 24 | 530 | 521 |
| Trees at the true rate | 10 | 480 | |
| A handicap for poorer parents | 10 | 212 | 233 |

Those runs predate the ledger for each neighbour. With it, and the last fix below, 100 blocks took 194, 289 and 316 on seeds 4, 5 and 7. No honest node took over 600.

## The lab's stakes

A node at place `q`, from 0 to 1, has `(1 − c q) / (q + a)^s`. A search on a grid gave three numbers for each chain that meet seven figures of its validator list within 6 %.
Going by the fraction keeps the cheap half at 6 % in a mesh of any size. The price is that the largest of 100 has 21 %, so its city matters.

## Links

| Choice | Why |
|---|---|
| `lot / stake`, not `−ln(lot) / stake` | Both are in proportion to stake where it matters. The first leaves equal stakes bit for bit as they were: two runs kept their hashes. |
| Two slots by seat | A stable matching pairs like with like. Thirteen rich members would fill their slots with each other, and be an island. |
| Stake only widens a pool | A pool drawn by the product of stakes is empty for a member with none, and that is how members join. |
| No cap on a stake's weight | A cap at the mean can be lowered by adding seats. |
| Few producers draw their 64 by stake, and many do not | If all produce and all draw by stake, nobody accepts a poor member. |
| An eclipsed node asks richer members for a slot for the needy | Dropping a neighbour only made room for the next cheap seat. |

The alternatives were rejected by argument, and not built. A hundred diallers with 1 % of the stake leave 100 honest nodes 8.6 honest neighbours each, and the producer 12.

## Trees

Nothing shows a withholder up before its first block, so stake is the only guide. Each halving of a parent's stake counts 60 ms, up to four. The question was from where to count.

| Counted from | Cheap half hostile | Nobody hostile: all nodes' p99, 60 nodes | The target's load with these stakes, 50 nodes |
|---|--:|--:|--:|
| No handicap | 480 | 222 | 655 |
| The mean stake, or the richest neighbour's | 232 (the mean) | 424 | 790 |
| The fourth richest neighbour's | 356 | 289 | 679 |
| **The node's own, up to the mean** | 212 | 254 | 658 |

We expected the mean to be right. But then the poor shun each other too, and a sixth of the nodes carry everything. With 40 ms in place of 60, three seeds took 283, 228 and 291, against 212, 233 and 277.

**It costs an honest network with such stakes about 40 ms** at the p99 of all nodes: 233 and 228 became 274 and 267 at 100 nodes, mostly in the blocks from Tokyo. The p99 of two thirds of the stake did not rise.

The handicap made honest members take most of a block from their one rich neighbour, which then shunned them as gluttons, the richest of all among them. That rule is now waived where stakes differ
and a block takes the uplink under 150 ms. A peer that takes more than it admits to is still shunned.

## True rates

Every line above 300 Mbit/s had that rate's price. Figures are all nodes' p99, on two seeds.

| | Lines of 100, 300 and 10,000 Mbit/s, 100 nodes | The target, with a fifth of sinkholes and lures, 50 nodes |
|---|--:|--:|
| Before | 725, 699 | 845, 859 |
| Any rate is believed | 679, 638 | 886, 1,017 |
| None above the hearer's own | 728, 707 | as before |
| Above that, it counts as less load and fewer large subtrees | 651, 651 | 909, 915 |
| **Above that, it counts as less load** | 677, 661 | as before |

A liar could always claim no load, and what that wins was bounded already. "As before" means the same hash. A producer on a wide line does believe a wide claim, which wins at most five stripes.

## Left open

- The first block of a producer with little stake is the weakest, since its links are with its like. One took 304, among 60 nodes.
- On seed 7 such a producer, in Tokyo, held two blocks back for about 150 ms, because [its window](producer-window.md) counts neighbours and not their stake.
- Withholders keep their links. A poor honest member can so depend on one or two neighbours, and on slow lines those still shun it for taking most of a block.
- An attacker with many times the honest seats gets the two slots by seat and the two for the needy. Only pins then help an honest member that is as poor.
- Splitting a large stake does gain links, since a member has twelve whatever its stake.

## The producer's window

On one seed a poor producer's first copy left 150 ms late, probably because its window counted cheap neighbours. A third of the neighbours' stake now opens it too.
That seed went from 316 ms to 286, with other changes. Three fresh seeds still have one miss, at 314, so the rule's own gain is not shown.
