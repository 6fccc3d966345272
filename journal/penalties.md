# A penalty shifts load, and silence is not conduct

> **Partly superseded:** the penalties and the stripe that a suspect keeps (see [the ledger](ledger.md)).

A producer gives a silent first hop's generations to another within about a round trip. A neighbour that has crashed is never made a suspect, and a suspect keeps one stripe by which it
clears itself or earns its replacement. This amends [trust](trust.md#hostile-roots) and [the reserve](reserve.md). All figures are simulated, at the target on the measured cities, in milliseconds.

## The problem

In an audit a block took 1,891 after four of the producer's neighbours were killed. The producer held nine of its twelve honest neighbours as suspects, so all 32 stripes were on three nodes.
A crash had earned each of them the penalty for ignoring a header. A suspect got no stripe, so it could not serve, and was forgiven 3 % a block.

Even a first wave of kills was slow. We listed what the producer sent in each 50 ms after half of its stripes had died. For 250 ms it sent half of its uplink to the dead. Their generations
left again only from 350 to 620, when other neighbours had given up waiting and asked. Those then needed 400 to cross the mesh, where the trees need 220.

## The rules

- A neighbour from which nothing has come for three or four periods of feedback is *out*, and is sent nothing while others wait. Another first hop is pushed its generations, in their usual order.
- Any generation that comes unasked climbs towards its stripe's root, as in [borrowed trees](rotation.md). That takes it to the top of one branch of the dead tree with no round trip.
- A silent neighbour counts as late, which is capped below suspicion. Not scoring it at all would let an attacker keep its stripes by falling silent for each block.
- A first hop is judged by its own stripes alone. Others have no tree to spread by.
- A penalty does not count against a neighbour's first stripe.

## What was tried

The busiest third of the first hops are killed 36 ms before a block. 100 nodes, that block's p99, eight seeds.

| | p99 |
|---|--:|
| Before | 1,077 |
| Send nothing to the silent | 1,053 |
| And stand-ins, whose generations go first | 958 |
| The same, but only after 160 ms of silence | 981 |
| The same, in their usual order | 946 |
| Going first, and climbing | 924 |
| Going first, and the stand-in requests the rest of the stripe | 1,021 |

We expected sending the slow generations first to matter. It does not, because relays do not expect a generation before its turn, and so do not ask for it.

For the way back, six withholders stood beside the producer among 60 nodes. The p99 of each block, eight seeds:

| Block | 1 | 2 | 3 | 4 | 5 | 8 | 16 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before: a suspect gets no stripe | 1,179 | 882 | 799 | 770 | 773 | 747 | 753 |
| The penalty alone | 1,173 | 910 | 841 | 795 | 782 | 763 | 770 |
| And it fades by 10 % a block | 1,173 | 910 | 835 | 812 | 794 | 796 | 796 |
| **One stripe whatever the penalty** | 1,173 | 897 | 810 | 847 | 829 | 739 | 728 |

Faster fading lets an attacker back in again and again, without ever being replaced. Testing has it replaced after three blocks. That is not free: the next two blocks, in which
the new neighbours settle, are 60 to 100 slower, and so they are with a fifth of all nodes hostile. Testing one suspect at a time only spread that cost over more blocks.

## What it measures

| The block after a third of the first hops are killed | Before | After |
|---|--:|--:|
| 16 nodes, the busiest, in the third of three waves | 1,303 | 1,011 |
| 100 nodes, drawn at random | 1,032 | 890 |
| 100 nodes, the busiest | 1,124 | 924 |
| 300 nodes, drawn at random | | 799 |
| 300 nodes, the busiest | | 866 |
| 3,000 nodes, the busiest, four seeds, with [feedback on news](feedback.md) | | 805 |
| The same, drawn at random | | 831 |

These are means. The slowest of the eight at 3,000 nodes took 980. In meshes of up to 300, a producer in Sydney or Tokyo that loses all its near neighbours still needs 1,020 to 1,240.
