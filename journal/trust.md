# Whom to believe, when only bad pieces are proof

> **Partly superseded:** the mark-ups and floors (see [distances](distances.md)), the slots (see [slots that cannot be squatted](matching.md)), and the
> treatment of first hops (see [penalties and silence](penalties.md)).

**Only a bad piece is proof, so all other misconduct steers traffic and cuts nobody off.** The producer judges a first hop by whether its generations spread,
and never by requests, which anyone can make.

A bad piece proves its sender hostile. Nothing else does: a false distance, a swallowed generation and a
taken slot all have innocent twins. This is the record of what we do about those. Every figure is simulated,
with 8 MiB blocks at 30 % loss, and times are from publish to delivery in milliseconds. The p99 of one run
moves by 50 to 100 ms with any change at all, so smaller differences mean nothing.

## False distances

The mark-ups and floors described here [have been replaced](distances.md).

Routes are built on distances that nobody can check, and honest nodes pass a lie on until whole trees hang
from the liar. At 3,000 nodes with 2 % of mixed hostile kinds, the first block's p99 was 1,128 when every
offer was believed, against 685 with no hostile node.

**Mark-ups.** An honest neighbour is the best in only a few lanes, so whoever looks best in more than seven
(since raised to twelve) is marked up until it does not (`routes/doubt.rs`). That brought the 1,128 down to 736. The first version had
no limit. When one root really had more than seven lanes, its neighbours marked it up against the echo of
their own offers, and distances ratcheted to 2-4 s. Hence the cap of 220 ms, which is too long to lure anyone.

Two designs were rejected without being built. Hash-chained distances stop a node from shortening what it
was told, but colluders share tokens. Timed pulses down the trees would measure the truth, and triple the
idle traffic.

**The header as a floor.** Mark-ups compare neighbours with each other, so they fail when liars are dense and
their cones vouch for one another. We first meant to correct each neighbour by how late it was in the last
block. But everyone in a cone is equally late against its own claim, and all would correct at once. The
header turned out to be the pulse that we had thought too dear: it is flooded over every link, so no lane can
beat it. We raised any distance below its time most of the way. With six lures among 300 nodes:

| Seed | p99 of blocks 1 to 4, without the floor | With it |
|---|---|---|
| 1 | 1157, 1150, 1137, 1119 | 1222, 927, 940, 969 |
| 2 | 873, 934, 873, 903 | 838, 730, 768, 711 |

With no liars the run was the same to the millisecond, and six nodes that overstate a header's age made no
difference. But it could not help a producer's first block, and a liar that is also first with the header could
understate its age. So the floor now comes from a probe sent straight to the producer: see
[spreading.md](spreading.md).

**Suspects.** A sinkhole with a penalty of 500 ms was still found supplying five lanes. The penalty steered
choices, but a node that feeds others may only move to an offer shorter than its own, and a lie makes its own the
shortest there is. Now a large penalty goes into the distance, so the node offers more and is free to
move.

**Trials.** A peer that is thrown out turns up elsewhere with a clean record. So a neighbour that joins after
a node's first block is believed in one lane only, and is a dear root, until it has served a block.

## Hostile roots

With four hostile nodes in the producer's city, among 40, p50 was about 1,600 in *every* block. Listing where
the producer's pieces went showed why: it sent about 30,000 a block where 10,000 would do, and a third went to one polluter.

The polluter had been cut off by everyone but the producer, which gets no pieces and so never has proof. It
therefore ordered the whole block from the producer. The old rule dealt a generation again, ahead of all else,
as soon as somebody asked for it and nobody else had it yet, and blamed the first root. So the polluter jumped
the queue, honest roots were blamed, and real repairs waited behind it as third copies. Its own failures were
divided by all 199 generations that it had been sent, so it kept its six lanes for good.

The mistake was to go by requests, which anyone can make. `deal.rs` goes by outcomes. A generation has *spread*
once a third of the producer's other neighbours have it without being sent it, which a few of them can neither
fake nor prevent. A root is marked by how much longer its generations take than the best root's. No second copy
goes before the last first copy; after that the least held goes first, to whoever has most credit.

| 40 nodes, measured cities, seeds 1-3 | p50 / p99 before | With `deal.rs` alone |
|---|---|---|
| `hostile-around-producer` | 1599/1826, 1133/1459, 1365/1717 | 794/1454, 704/1255, 770/1368 |
| `hostile-around-victim` | 1559/1875, 732/969, 753/1005 | 974/1479, 714/990, 709/950 |
| `turning-together` | 1104/1428, 796/1218, 653/939 | 738/1046, 618/931, 650/1008 |
| `target` | 915/1132, 600/875, 825/1127 | 692/988, 604/787, 628/836 |

That column also has the milder marks for suppliers: one or two failures had been enough to give an honest
relay over 200 ms of penalty, and now a neighbour is excused one for each generation's worth that it sent.

### The first block

What remained was the block in which the roots are found out: the four held 24 of 32 lanes, and it took 1,450 to
1,620 at the worst seed. The producer had every generation out again by 700 ms. The rest is spreading by pulls, at
three trips a hop. We tried the following, each on six seeds; the figure is the mean of the first block's p99.
The code moved between rows, so compare only within one.

| Change | Without | With | Kept |
|---|--:|--:|---|
| Relays serve last whoever keeps things back or owns up to nothing | 1407 | 1417 | Yes: no gain here, but one relay had sent over half its pieces to three such peers |
| Relays send a pulled generation once before any twice | 1417 | 1336 | Yes |
| 12 pulls from an untried neighbour, not 4 | 1419 | 1404 | Yes |
| Each lane counts 20 ms against a root, not 10 | 1404 | 1326 | Yes |
| 45 ms | 1404 | 1312 | No: p50 without attackers rose from 650 to 692 |
| Moving lanes and routes in mid-block, not at the verdict | 1378 | 1352 | No |
| No patience with an empty supplier once the block is overdue | 1281 | 1261 | No: 2 % more received |
| A supplier earns nothing for what others finished | 1378 | 1281 | Yes |

The last was a bug, found by listing each node's open orders every 100 ms. A sinkhole held 40 or more of one
node's pulls at a time. A generation was credited to whoever held the order when it became whole, even if an
earlier supplier had sent all of it, and one such accident ended the sinkhole's trial.

Among 500 nodes with 26 hostile ones of all kinds, placed at random, two of these changes cost a little. Mean p99
over six seeds was 968 with both, 908 with the old 10 ms a lane, which leaves fewer neighbours the chance to be a
bad root, and 942 without the two changes to the relays' queues; top-ups have since been taken out of rarest-first.
Without attackers it was 778 at 20 ms a lane and 801 at 10. We kept 20, because the ringed producer is the case
nearest to the deadline.

## Diallers

Six nodes among 300 that dial everyone and relay nothing broke `on-time` (p99 1,606). They fill five slots of
nearly every node. Two rules came in together:

- A node had to let in any caller that said it had drawn it at random, up to four, and these are the only long
  links. Diallers could take all four. Now a hash of the two keys says which 40 members may say so. Picks are
  random anyway, so this costs honest nodes nothing.
- A new neighbour with which no standing order has run either way for 3 s is replaced, unless the link is a
  random one. That clears squatters out before a block has to show them up.

On the measured cities, p99 was 957 with the first rule and 802 with both; on the built-in map 677 and 844 for two
seeds with both. The second rule is the weaker: a squatter that orders one lane passes it, and is then found only
by ignoring blocks or by failing what is ordered from it.

## Leaving before the check

In one long simulated run a polluter sent a node 37 bad pieces and was never cut off. The node had replaced it, for
another reason, in the 25 ms that the pieces waited for a check, and dropped them unexamined. A minute later it took the
polluter back. Nothing bad was used, but `cut-off` says that a new connection resets nothing, and a polluter could do
this on purpose. What a neighbour leaves behind is now checked all the same.

## Scored for the producer's fault

The long form of `trapdoor-forger` broke the limit of twelve peers. We suspected the count of peers over repeated attempts, and it was right:
the thirteenth had replaced a neighbour that was expelled. In that run honest nodes expelled eight neighbours that had done no wrong. A forged generation is
fetched again, so the neighbour looks greedy, and one that has given the block up looks deaf. Of 158 bad marks that honest nodes gave,
111 were for blocks that they themselves knew to be spoilt. Such a block now scores nobody, as a disputed one already did.
The forger still makes every node receive ten times the blocks' size, since each failed block is tried again, ever more rarely.
