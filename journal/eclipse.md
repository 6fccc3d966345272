# When all the hostile nodes aim at one

> **Partly superseded:** the slots (see [slots that cannot be squatted](matching.md)), the detection (see [the survey](survey.md)), and the verdict on early
> claims (see [weak evidence](weak-evidence.md)).

**Hostile nodes that gather do most harm around the producer, so a producer keeps to a smaller pool of 64.** A node that gets no blocks asks strangers whether
they do, and then changes a neighbour.

Sixteen diallers among 100 nodes could leave a node without any block. That is far beyond 2 %, but 2 % of 3,000
is sixty nodes, and they may all move next to one victim or to the producer. All figures here are simulated, on
measured cities unless stated, with 8 MiB blocks at 30 % loss, in milliseconds and from one run each.

## What we found

A node may link with 256 members, so about five hostile ones can reach it however large the roster is, and
eleven or more for one node in sixty. They all get in, because they are the nearest. With 20 among 1,000:

| Aimed at | Kind | p99 of blocks 1, 2 and 3 |
|---|---|---|
| A relay that restarts with an empty disk | `dialler` | 946, 682, 748; once back, the victim took at most 902 |
| The producer | `withholder` | 1233, 887, 771 |
| The producer | `dialler` | 1288, 1152, 1026 |
| The producer | `sinkhole` | **1521, 1663, 1672** |

So we had worried about the wrong node. A relay needs two or three honest neighbours, and its random links nearly
always give it those. The producer had seven hostile neighbours of twelve, `on-time` broke at 2 %, and it did not
get better from block to block.

With twelve diallers among 250 nodes, which puts every node in the place of that one in sixty, one node in two
runs never got a block.

## A smaller circle for the producer

We first had every node keep to a part of its pool, with the rest as a reserve for the small side of a partition.
That cured the sinkholes (1121, 735, 718 with 96), but near links got longer. With no hostile node among 600, the
p99 from Frankfurt was 670 with 256, 718 with 96 and 737 with 64, and from Sydney 746, 767 and 770. Probing the
whole circle at once did not win that back.

So only producers do it, and keep to 64. At 2 % that leaves 1.3 hostile members on average; by the Poisson formula
one producer in 25 has four or more, and one in 100 five or more. A producer uses the reserve while fewer than a
quarter of its probes are answered, which no few members can bring about. A roster in which everybody produces
pays the 25 to 70 ms above.

With all the changes below, and spare generations, the same 20 sinkholes gave 962, 660 and 655. Sixty of them
among 3,000 gave 964 and 681 for two blocks. The restarted relay among 20 diallers took at most 734.

## Why the ring did not get better

Listing the producer's verdicts showed three faults.

- A root that had just been caught got a lane again, because its penalty of 250 ms was less than what a seventh
  lane cost at a distant honest root. Now a suspect gets none while there is anyone else.
- The time allowed for a generation to spread came from the median neighbour, which was next door, so honest
  roots were all overdue and lost their credit. Suspects now count neither there nor as witnesses.
- Four liars are a third of the witnesses, and can vouch for each other. So roots are also timed by the
  producer's random picks, which nobody can arrange to be. It always has two, because a lone one could frame
  the honest roots. Tried by itself this made no difference; without it, seven sinkholes among 60 still held
  every block to 1,820.

The slowest delivery of the third block, with seven hostile nodes beside a producer in Singapore, among 40 on the
built-in map, for seeds 1 to 6. Spare generations came in between too.

| Kind | Before | After |
|---|---|---|
| `polluter` | 2386, 974, 1590, 2572, 1424, 1212 | 819, 751, 780, 824, 811, 820 |
| `sinkhole` | 1661, 1925, 1455, 1320, 1880, 1504 | 1111, 787, 786, 973, 803, 778 |

## A lie that the producer can prove

The test of those seven sinkholes later failed once, at 1,507, and then passed again by a shift of timing. In the run that
failed, one of the two random picks was itself a sinkhole, and so was never timed from afar. After the first block three honest
roots were suspects and no sinkhole was: what an honest root passes to the liars beside it is late too. Two sinkholes
still had 18 of the 32 lanes in the third block.

(The replacement that follows was [taken back](weak-evidence.md): an honest neighbour can make such a claim.)

Timing cannot sort that out, but the sinkholes claimed generations that the producer had sent to nobody. That is impossible
while too few are out to restore the rest, unless the block was out before a restart. Such a neighbour is now no witness, has
no credit, and is replaced when the block is judged. The run that failed then took 700. The slowest delivery of the third
block, over seeds 1 to 24:

| | Median | Worst | Over 1,500 |
|---|--:|--:|--:|
| Before | 1086 | 1972 | 3 |
| The liar is a suspect | 1016 | 1576 | 1 |
| The liar is replaced | 896 | 1603 | 1 |

In the run that is still late, all seven were gone after the first block and the median node took 783. One node in Sydney
received 36 MB for the block and overflowed its downlink, and we have not found why. A liar that claims only what is already out
is not caught this way, and is left to the timing above.

## The first block is still dear

Nothing shows a false root up but a block. In `hostile-around-producer`, four of 40, the first block's slowest
delivery over eight seeds:

| | Mean | Worst |
|---|--:|--:|
| Before | 1282 | 1591 |
| Now | 1218 | 1519 |
| 20 % spare generations | 1205 | 1440 |
| At most 4 lanes a root, not 6 | 1188 | 1476 |
| At most 3 | 1120 | 1361 |

Three looked like the answer, and cost only 7 to 42 ms among 500 honest nodes. But it makes nearly every
neighbour a root, and with 2 % of hostile nodes placed at random among 1,000 the p99 rose from 655, 832 and 766 to
812, 894 and 996. We kept six.

## A node that hears nothing

Neighbours that claim a route and pass nothing on look like a producer with nothing to say, and no block ever
comes to judge them by. Treating silence as starvation would have every node swap neighbours whenever the chain is
idle, and towards whoever claims to be fed. So each echo says whether its sender has just had a live block, a node
that has had none asks twelve strangers a second, and it believes half of them, as [the survey](survey.md) now does. It then
draws one random neighbour afresh.

With 16 diallers among 100 nodes every node now got every block in three runs of three. The slowest took 7.8 to
8.8 s for the first block, and from the fourth on all were within 1.5 s. `on-time` still breaks there.

## A fifth of the members dial everyone: two failures

The untried idea below was what [solved it](matching.md).

An honest node holds 12 links and a dialler holds hundreds. So diallers fill the slots for callers first, honest nodes then
refuse each other, and whoever is refused tries again until a dialler accepts. We guessed that a few links which no caller can
take would carry the block, and tried two ways to get them. Sixty diallers among 300 nodes, 3 blocks, seeds 11 to 18, at `b84c0eb`:

| | p99: best | median | worst |
|---|--:|--:|--:|
| Unchanged | 2,008 | 5,623 | 13,383 |
| A hash ranks random callers, the better evicts the worse, and a node draws among its best six | 2,403 | 6,171 | 7,503 |
| Only 8 members may draw a node, not 40, and they may evict any near caller | 1,884 | 4,895 | 6,728 |

Every run broke `on-time`, so neither was kept. We did not trace why. Three random links may simply be too few, which would leave the
near ones to protect. An untried idea: give each pair one cost, such as `hash × round trip²`, dial in that order whatever vacancies
are claimed, and let a cheaper caller evict a dearer one. That is a stable matching, in which dialling everyone should gain little.
The responder would have to know the round trip before it decides, and today it does not.

## Neighbours that lead nowhere

`hostile-around-victim` broke `on-time` on 40 real processes: one block took 1,514 ms. The producer was near the victim,
so seven of its eleven neighbours were hostile, and the victim was one of its few honest roots. That block was published
just after the victim was killed. The records show the producer sending two polluters and a glutton about two blocks' worth.
Everyone else had cut the polluters off, but the producer never has proof, so their credit was whole.

A neighbour that has had nothing from the rest of the mesh, when others have had plenty, is dead or cut off. It now loses
three quarters of its credit for that block. In twelve simulated seeds that block's p99 fell from 1,001 to 949 ms on average,
and the target did not move. The simulator never showed anything as slow as the real run, so this may not be the whole cause.
The one real run after the change held, at 1,081 ms. Two lying neighbours could make a slow honest one seem stranded, which costs time only.

## Framing a root

Statuses count pieces and manifests before they are checked. In a test, 40 junk pieces and a forged manifest made an honest root claim a
generation that had not been sent, and the producer replaced it as a liar. Forgiving a claim that is withdrawn would let real liars off.
Reporting only proven rank to the producer would make it send top-ups that nobody needs. So a node holds back one thing: that a
generation is whole, if none of it came from the producer, until its pieces and manifest are checked.
