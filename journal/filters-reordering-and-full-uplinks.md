# Lines that pass keepalives and fail blocks

**A member behind a filter has its blocks on time by its second line, reordering by 60 ms costs 1.21 times the blocks for 2.19, and a relay carries 66 MB/s after a busy start for 22.**
Those are real processes on four shared cores. With the switch off, three simulated scenarios gave the same hashes as before.

## A filter

A link moved only after silence, and never confirmed an MTU of 1,280. So behind a filter for datagrams of over 600 bytes, a member got nothing, and 14 times the blocks went into the filter.

- Eight lost pieces in a row bring a probe at once. Otherwise a chain of small blocks would wait up to 15 s for one.
- A path that answers no probe of 1,280 bytes is blocked, and gets 0.5 Mbit/s. One that loses most packets for 1.2 s is poor.
- Both look for another address with challenges of full size, so they never move to a second filter. After a move a poor path is kept for 2 s, and then for twice as long each time.

In one run the first block took 0.85 s and the others under 0.2, and 0.8 times the blocks went into the filter.
With no second line, 1.2 times the blocks went into it for 8.9, and the five other nodes' median was 0.75 s for 1.0.
Fragments of 576 bytes would pass this filter without a second line, but not one that goes by rate, and were not built.
The member's own `status` does not know of the filter, since only its neighbours' probes are lost.

## Overtaken packets

The link wrote a packet off after one tick, and repairs waited 30 ms at most. Both now use one measure, which waits for up to 200 ms. It grows beyond 30 only if one packet in 32 needs that, and it outlasts the pause between blocks.
Counts are not corrected afterwards: the wait is learnt sooner than a cut is made. The replay window widens with it, since 2,000 packets are 24 ms at 1 Gbit/s.

That alone left 1.48 times the blocks in the simulator. A generation waits for its slowest packet at each hop, so the producer took sound first hops for failing, and released all its parity. The wait now counts as wander too.

| Simulated, one seed each | Received: off | On | p99, ms: off | On |
|---|--:|--:|--:|--:|
| 4 nodes; half of the packets held for up to 120 ms | 1.84 | 1.19 | 948 | 657 |
| 16 nodes at 20 % loss; a quarter, for up to 80 ms | 1.36 | 1.22 | 859 | 899 |
| 16 nodes at 30 % loss; one in 200, for up to 180 ms | 1.28 | 1.28 | 729 | 759 |

Reordering still hides an uplink's queue, so its limit creeps up until packets are dropped.

## An uplink that stays at its first guess

A starved host sends no train, and a busy one waits for a pause. Blocks raise the limit only if over a third of the links carry them, and a relay in a chain sends on one of its two. So a backlog kept it at 200 Mbit/s for good.
Raising the limit on that link's word would let a liar do so. Instead an uplink whose limit has been full and unjudged for 500 ms sends trains between its pieces, over all links.

The first build did not do that on a starved host, and stayed at 22 MB/s in one run of four. Such a host now sends them too, and they cannot lower its rate.
In turns, three runs gave 72, 66 and 62 MB/s after a busy start, and 70, 80 and 67 without one.
We guessed that the downlink's ceiling sticks in the same way. It does not, since keepalives make up its quorum.

## Trains under jitter

A train now lasts four times the jitter that would hide its queue, up to 50 ms. Among 14 simulated nodes on 1,000 Mbit/s with 8 ms of jitter, searches on two seeds ended at 996 to 1,175 Mbit/s, where they ended at 1,065 to 2,400.
That leaves no work for [the brake](bugs/jitter-hides-the-fastest-train.md), which is deleted. A first start under jitter sends more padding.

## Policers on single flows

Three of a producer's seven flows were each held to 10 Mbit/s, and dropped 48 % of what they were sent. A path's limit found that rate and lapsed to 25 Mbit/s three seconds later, since no queue confirmed it. A path with a small share of a block was never cut below 25 at all.

| Tried in turn | Dropped by real policers | By the worst simulated one |
|---|--:|--:|
| Nothing | 48 % | 43 % |
| No lapse for 24 s, after two cuts to the same rate | 28 % | 32 % |
| In its place: a cut by the loss, and no lapse for 30 s, once two blocks have lost over 8 % on this path alone | | 43 % |
| The idle loss leaves out the time in which that path still sends | 15 % | 43 % |
| The cut goes to what arrived | 2 and 6 % | 11 % |
| Lapses are gentle for 30 s more | 1 % | under 10 % |

The rule needs a path that loses under 3 % while idle, and two other paths that lose as little under the same block. So it does nothing on a lossy network, or for a policer on a node's whole line, which is [still open](bugs/n08-policers-are-flooded.md).
