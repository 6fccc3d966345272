# Keepers and unnamed blocks count by stake

**A node without a host follows over a third of the producers' stake, and at least two keepers.** The blocks at heights that nobody has named push others out by the same measure.

**The problem.** Witnesses were weighed and keepers were counted. So [four small producers of seven could erase a relay](bugs/small-producers-lead-relays.md), although they could confirm nothing.

## What was chosen

The options were weighed by reasoning. Only the chosen ones were built.

**Two keepers are still needed,** since one wrong host must not erase the relays, whatever its stake. The second may be of any size. Asking for a third of the heads as well would let small producers stall the relays.

**A producer with no stake weighs nothing, unless none in office has any.** Then all are equal, as where every producer is hidden and its sentry has the stake. Falling back to heads as soon as *some* have no stake was the other option. It gives the say to exactly those who have nothing to lose.

**A crowd draws tickets, one for each mean stake.** Equal stakes then get one each, in the old order, so nothing changes for them. Three plans failed on paper:

- One seat each, drawn by stake, leaves three large producers with 3 seats of 127.
- Drawing by stake and then weighing by stake counts it twice. Priority sampling corrects that with a threshold, but the two kinds of producer have different ones.
- Unlimited tickets, as the witnesses have, let the few who are seated fill all the seats that retired producers have left.

**The count keeps a running sum.** `spans::listed_by` was the obvious tool, and is wrong here twice. Beyond 1,024 spans it adds heights, which is safe for closing them and not for entering them.
And it asks about every member at each edge: 42 hostile keepers can sign over 10,000 edges, against 127 members, at every count. So `shared_by` takes weights, and only its thresholds come from `WitnessSet`.

**Unnamed blocks.** The n-th blocks of some producers count as far as those cannot all be hostile, and the lightest are the most that can. One number for the whole roster was simpler: how many of the lightest fit into a third.
But among many small producers and a few large ones, no block of the large would then count, and a sparse chain would stop.

## What it costs

- If a few producers have over two thirds of the stake, one of them needs a host, or relays stall.
- Unnamed blocks of producers with little stake push nothing out. They keep their places until a host names them, or later blocks close them.
- The places for unnamed blocks are still shared by heads. They bound what a producer can make a node carry, and guard no answer.
