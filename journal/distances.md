# Believing a distance, the second time

**A node bounds each offered distance by its own direct delay to the producer, and after a block by when the neighbour really had each generation.** Comparing
neighbours with each other inflated honest distances, and so helped the liars.

Routes are built on distances that nobody can check. [Our first answer](spreading.md#believing-a-distance)
compared neighbours with each other, and marked up whoever looked best in too many lanes. This is why it
went, and what replaced it. All figures are simulated, with 2 % hostile nodes of mixed kinds at 30 % loss,
and are the p99 from publish to delivery in milliseconds.

## The problem

From Sydney the mesh never learnt its way round hostile nodes: the tenth block was as slow as the first. We
rebuilt every tree from the logs, with the true length of each path beside the claimed one, and found three
faults.

1. **Honest distances were inflated.** A gateway to a continent really is best in many lanes, so it was marked
   up, and the liars looked better beside it. With no liars at all, mark-ups cost about 25 ms.
2. **Every limit had been set from Frankfurt.** A known withholder's offers counted as 220 ms, "too long to
   lure anyone". From Sydney, honest routes are longer than that.
3. **The floor was too low.** A claim of zero was lifted to two thirds of the direct delay, and honest routes
   are 45 to 110 ms *above* it.

## What we do now

Nothing is compared before a block. Each node probes the producer, and holds offers to that:

- No lane is believed to beat the direct delay by a detour of 30 % of it, up to 45 ms.
- **Three quarters of any one neighbour's lanes** must be much longer, by up to 110 ms. If they are not, all its
  offers are raised until they are. We took those figures from the distances of honest nodes.
- A newcomer's lanes are all held that high, and a known withholder's at 400 ms.

After a block, each neighbour's offers are held against **its own rank reports** (`routes/lag.rs`). One that
says 100 ms and reports generations at 170 has 70 added. We had thought this hopeless, since everyone below a
liar is equally late. But they are late in a few lanes, and the liar in most. In four runs it marked the two kinds
that understate their distance by 30 to 90 ms, or missed them near the producer where their lie is small, and marked
at most 0.6 % of honest links.

| 700 nodes; Frankfurt, Singapore, Washington, Sydney | p99 of three or four blocks |
|---|---|
| Mark-ups by comparison (last in `07031e4`) | 651, 794, 648, 800 |
| The same, and any lag over 20 ms added and remembered | 682, 904, 657, 1,034 |
| A higher floor, comparison only for whoever leads in every lane | 671, 696, 666, 748 |
| The same, and lag over 35 ms | 678, 687, 667, 783 |

| 600 nodes, six other seeds | p99 of the first block, mean |
|---|--:|
| The floor alone (`usual_detour_ms=0`) | 829 |
| **And the rule of three quarters** | 722 |

With the floor alone, one sinkhole held over half of all routes with two of those seeds. The floor makes a liar
only as good as the best honest relay, but it is that good in *every* lane.

## Wrong guesses

The second row of the first table was meant to be the cure. It marked honest relays for being busy, the marks
ran down the trees, and each block was slower than the last. Whatever inflates honest distances helps the liars.

We then remembered a lag that showed twice running, so that a liar could not lie in every other block. In a
rolling restart honest nodes show one twice running, and the median rose from 685 to 730. Now only the last
block counts. The lag's gain is small beside that of the floors, and within the noise of the table above.

## What we did not build

Timed pulses or a rehearsal block would expose the lab's liars before the first real block, and the benchmark
would improve. But hostile nodes share secrets: one near the producer can pass a pulse straight to the others.
A real adversary would pass the rehearsal and then withhold. So every hostile node gets one strike, which costs
that block 50 to 100 ms, and [spares](spares.md) are what make a strike cheap.

## A drift that only long runs showed

Every run above has four blocks or fewer. On 30 real machines, the Americas slid from 700 to 1,100 ms after the
thirteenth block, with no fault. Forty simulated blocks showed the same in three seeds of eight, for two reasons.

Lag was measured against the median neighbour. Where most neighbours' offers had been marked up, and so were beaten,
a true offer looked like a lie. It was marked up, which raised the others again: claimed distances reached 600 ms. Now
a neighbour must also be behind its own offer.

And a gateway serves its farthest orders first, so a neighbour with one near lane could go without for a whole block.
It took the gateway for a withholder, or marked it down until it was a suspect. That left the other gateways
busier. Now a neighbour's first generation jumps the queue, and lateness alone makes nobody a suspect. With all
three changes the p99 of 40 blocks was 646 to 696 in twelve seeds, where it had been up to 989.
