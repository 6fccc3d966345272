# Saying why a block was late

A node records its state, its decisions and each generation's way in a ring of 4 MiB, and `rhizome explain` holds a late block's state against
healthy blocks, other nodes and the design's envelope. On the behaviour of 0.2.0 it points at the causes of six failures that had taken an hour of
work with a patched binary, by one comparison for all of them. The recorder takes 0.3 % of a node's CPU and at most 9 MiB, and the p99 did not move.
[The guide](../docs/operating.md#find-out-why-a-block-was-late) says how to read the output.

## The problem

0.2.0 shipped with failures whose cause was not known. None showed in the counters, and only one lay on the late block's own path. The others were a limit,
a penalty or a probe's result that had been set seconds or minutes before. So a trace of the block alone, as in request tracing, would have missed most.

## The design

- **Events are generic.** There is one event for a sample of state, and one for "this quantity went from A to B, for this reason, on these inputs", as qlog has
  `metrics_updated`. The analysis quotes reasons and never interprets them, so a rule can be rewritten without touching it. It reads two inputs by name, `loss_pct` and `queue_ms`.
- **The last decision for each quantity outlives the ring**, or a probe's result at start-up would have no reason an hour later.
- **Components hold a handle to the recorder.** Passing `&mut` down would have changed dozens of signatures, and decisions about a block see their surroundings read-only.
  The `tracing` crate would have needed a subscriber for each simulated node, and gives no types to read back. The recorder logs through it instead.
- **Events are encoded as they come**, with postcard, in chunks that a copy shares. Twelve neighbours and large blocks make about 2 kB a second.
- **The analysis is a crate that no node runs.** `status` fetches the trace, and compares in the client.

None of the last three was measured against its alternative.

## What it says of 0.2.0's failures

The traces are of 0.2.0's behaviour with the recorder added; three simulated runs had the same hashes with and without it. Some outputs are cut to their first causes.
The analysis was written knowing these failures, and was adjusted on their traces, as the next section says. Three of its 24 measures are there because of them:
the number of first hops, the distance of the producer's neighbours, and feedback for each generation. Each is compared like any other.

**Short of cores.** Twelve real nodes on one machine share a slowed core, and are offered a block every 0.75 s. All three loops show: downlinks cut for 6 % of loss,
a window that counts 0 ms with seven blocks on their way, and feedback that goes by the clock.

```text
Block 33 (8.0 MiB, from node 0) had not reached node 11 after 34.2 s, when its trace ends. Healthy blocks took 509 ms there. Most of 11 nodes never had it.

where the time went          ms  healthy
  waiting to be accepted      1        0
  producer's uplink       12493      280
  hops                        0      198
  repair                  21620        0
  CPU                        22       20
  disk                       59       10

longest step  node 11 lacks generations: 21.6 s
producer      began at 1780 Mbit/s, set by: 1264 to 1780 Mbit/s, 7.2 s before the publish: sending less did not cure the loss (limit 1264 Mbit/s, offered 33 Mbit/s, loss 5 %, loss beyond idle 6 %, queue 13 ms)

likely cause  most nodes: short of CPU
              - time lost to late timers: 85 % at 12 nodes (healthy blocks: 0 %)
              - the downlink's limit: 52 Mbit/s at 11 nodes (healthy blocks: none)
                set by: at node 11, 598 to 142 Mbit/s, 7.3 s before the publish: packets were dropped under load (limit 598 Mbit/s, offered 50 Mbit/s, loss 6 %, loss beyond idle 5 %, queue 15 ms). The last of 6 changes left it at 50, 5.4 s after the publish
              - blocks arriving at once: 7 at 11 nodes (healthy blocks: 1)
                set by: the producer's count of its blocks in flight, 3 to 4, 1 ms after the publish: the window had room (counted in window 0 ms)
              - feedback for each generation: 37 kB at 11 nodes (healthy blocks: 0 kB)
```

**Late after a change of lines and loss.** Simulated, 12 nodes: lines go from 100 to 300 Mbit/s and loss from 5 to 30 %. The old rate stands, and the loss gets limits cut.

```text
Block 5 (8.0 MiB, from node 0) was late at node 7: 1759 ms. Healthy blocks took 696 ms there. The median of 11 nodes took 1502 ms.
likely cause  node 7 (10.0.0.8:7000): a low limit on the downlink, cut for packet loss that sending less did not cure: a lossy line, and no bottleneck
              - the downlink's limit: 79 Mbit/s (healthy blocks: 387 Mbit/s)
                set by: 300 to 76 Mbit/s, 1782 ms before the publish: packets were dropped under load (limit 300 Mbit/s, offered 38 Mbit/s, loss 22 %, loss beyond idle 21 %, queue 0 ms). The last of 5 changes left it at 112, 1490 ms after the publish
              - likewise node 9 (10.0.0.10:7000), node 10 (10.0.0.11:7000)
also          most nodes: a low limit on the uplink, set when the line was full and packets queued
              - the uplink's limit: 99 Mbit/s at 12 nodes (healthy blocks: 269 Mbit/s)
                set by: at node 0, 200 to 105 Mbit/s, 25.9 s before the publish: a probe overloaded the line (limit 200 Mbit/s, offered 199 Mbit/s, loss 22 %, loss beyond idle 18 %, queue 25 ms). Then 97 to 72 Mbit/s, 319 ms before the publish: packets were dropped under load (limit 97 Mbit/s, offered 95 Mbit/s, loss 30 %, loss beyond idle 28 %, queue 0 ms)
```

**First hops die.** Simulated, 16 nodes, the third wave of kills. The producer holds penalties from the earlier waves against all its neighbours, and uses four.
Of three seeds, the other two name the dead nodes and the producer's penalties too.

```text
Block 13 (8.0 MiB, from node 0) was on time at node 7: 1276 ms. Healthy blocks took 664 ms there. The median of 11 nodes took 1235 ms.
likely cause  node 12 (10.0.0.13:7000): fell silent: dead, paused or unreachable
              - silence: 1286 ms, seen by 9 nodes (healthy blocks: 104 ms)
                set by: at node 0 for node 12, the link ended 1457 ms after the publish: the link timed out
              - generations kept back: 6, seen by 7 nodes (healthy blocks: 0)
              - the penalty: 126 ms, seen by nodes 2 and 11 (elsewhere: 0 ms)
                set by: at node 11 for node 12, 0 to 300 ms, 18.9 s before the publish: it never acknowledged a header. The last of 8 changes left it at 126, 965 ms before the publish
              - generations that came late: 13, seen by node 7 (healthy blocks: 0)
              - likewise node 9 (10.0.0.10:7000), node 10 (10.0.0.11:7000), node 8 (10.0.0.9:7000)
also          node 0 (10.0.0.1:7000): the producer sent the block through few neighbours
              - the number of first hops: 4 (healthy blocks: 7)
              - the penalty: 198 ms on its links with 11 nodes (of 11) (healthy blocks: 0 ms)
                set by: at node 0 for node 5, 31 to 331 ms, 8.7 s before the publish: it never acknowledged a header. The last of 4 changes left it at 302, 820 ms before the publish
```

**A producer in Sydney.** Simulated, 300 nodes at 1,000 Mbit/s. No block is healthier than another here, so the yardstick is the other nodes. The trace shows that nearer
members closed their links, and not how they priced them.

```text
Block 2 (8.0 MiB, from node 0) was on time at node 216: 470 ms. The median of 293 nodes took 387 ms.
unusual       node 0 (10.0.0.1:7000): the producer's neighbours are far from it
              - the neighbours' median round trip: 262 ms (elsewhere: 16 ms)
                set by: it lost its links to 5 nearer members (round trip 114 ms at the median), the last 18.3 s before the publish. The reason for 5: it closed the link
```

**A probe gives up.** Twelve real nodes, stopped for 10 ms in every 120 while they start. In one of four runs it hit the producer; in two more it is named at relays.

```text
Block 1 (8.0 MiB, from node 0) was on time at node 1: 696 ms. Healthy blocks took 587 ms there. The median of 11 nodes took 664 ms.
unusual       node 0 (127.76.0.1:7000): a low limit on the uplink, although nothing showed that the line was full: a ceiling, or a poor measurement
              - the uplink's limit: 200 Mbit/s (healthy blocks: 266 Mbit/s)
                set by: 200 to 200 Mbit/s, 9.9 s before the publish: a probe gave up, having twice left too slowly (limit 100 Mbit/s, offered 78 Mbit/s, loss 6 %, loss beyond idle 2 %, queue 0 ms). The last of 2 changes left it at 200, 9.9 s before the publish
              - likewise node 8 (127.76.0.9:7000)
```

**A dip of one second** in the producer's line, ten seconds before this block. Twelve real nodes; 24 simulated ones give the same.

```text
Block 7 (8.0 MiB, from node 0) was late at node 8: 5.2 s. Healthy blocks took 420 ms there. The median of 11 nodes took 5.2 s.
likely cause  node 0 (127.169.0.1:29280): a low limit on the uplink, set when the line was full and packets queued, and never tried again
              - the uplink's limit: 28 Mbit/s (healthy blocks: 321 Mbit/s)
                set by: 321 to 26 Mbit/s, 9.6 s before the publish: packets were dropped under load (limit 321 Mbit/s, offered 319 Mbit/s, loss 92 %, loss beyond idle 92 %, queue 25 ms). The last of 8 changes left it at 28, 5.2 s before the publish
              - the path's limit: 5 Mbit/s, seen by 11 nodes (healthy blocks: none)
                set by: at node 8 for node 0, 480 to 4 Mbit/s, 9.6 s before the publish: packets were dropped under load (limit 480 Mbit/s, offered 33 Mbit/s, loss 93 %, loss beyond idle 93 %, queue 26 ms)
              - the number of first hops: 1 (healthy blocks: 10)
              - own blocks in flight: 3 (healthy blocks: 1)
                set by: 2 to 3, 1465 ms after the publish: the window had room (counted in window 0 ms). The last of 3 changes left it at 3, 1465 ms after the publish
note          Calls that the producer refused: 1 (too many blocks are in flight).
```

## Planted faults, and what they corrected

The author tried 35 simulated faults and 14 on real processes, of 10 or 12 nodes on one machine, so this is no blind test. The real ones were slow disks, policers at a relay
and at the producer, a withholder, loss towards and from one node, killed nodes, a pause, the dip, one node's core shared with three busy loops, and all nodes on one core.
In each the first cause names the node and the kind of fault, and two calm runs get "Nothing was unusual".

| At first it | Because | Now |
|---|---|---|
| blamed the producer's window for every block | one block in flight is more than the relays' none | some measures are not compared between nodes |
| called honest nodes withholders | a node in trouble complains of all its neighbours | one complaint is a symptom, and a node's own trace outranks complaints |
| took 50 % loss for a policer | the idle loss is never measured once the mesh is behind | loss that stays after the cut is no policer's |
| took a starved node for a paused one | both have long stalls | a pause is one stall that is most of the total |
| found a paused node's block on time | a header does not age in the socket | the pause counts, for saving the trace too |
| missed the window in the collapse | the state was averaged over the 34 s that the block was stuck | only the first 6 s count |
| could not tell why a large block was late | nothing measured the load | it compares the bytes published in 2 s |
| could not tell why a node that was cut off earlier was late | a link that has ended is not silent | it counts the neighbours |
| refused a devnet with two followers | each follower gives itself the same number | traces are renumbered by key |
| corrected 24 true clocks among 3,000 simulated nodes | the ages in headers are capped, and may be false | only a skew of over 500 ms is corrected |
| showed two of the three loops | nothing measured feedback | samples have the control bytes |

It still misleads in these cases, all simulated:

- Reordering by 150 ms is called loss.
- Outages of 400 ms on all links are the second cause, after the penalties that they earned.
- A bottleneck that an ocean or a site shares is put down to each node behind it, and once to a policer although it had a queue.
- The ranking rests on rough costs, so an innocent link with a low limit often appears as a second or third cause.

## A blind test

One reviewer, who had not read the analysis, planted six faults in runs of 10 to 12 real processes on one machine, and took each run's slowest delivery. A second saw only
what `explain` printed at `19793a3`. They named the node in all six, and the kind in all six, if the first counts:

| Planted | Named | How sure |
|---|---|--:|
| somebody else's 270 Mbit/s on the producer's uplink | the producer's uplink cut to 30 to 40 Mbit/s, with a queue | 90 % |
| syncs of 900 ms | a slow disk | 97 % |
| one core, shared with 30 busy loops | a starved CPU | 85 % |
| 85 % loss on every link to a node | 75 to 80 % loss inward, or else a policer | 65 % |
| a pause of 2.3 s | a pause of 2.3 s | 93 % |
| a policer of 50 Mbit/s on a downlink | a policer of 50 to 100 Mbit/s there, or else loss | 70 % |

A node cannot see that another flow has taken its line, only that the line is narrower. The reader also found that a stalled process's time is booked as repair from an innocent
peer, and that the evidence which tells a policer from random loss is hard to see.

## What it costs

Release builds before and after, run alternately eight times each on a quiet machine: a devnet of 20 nodes, 12 blocks of 8 MiB, 30 % loss. Medians, with their ranges:

| | Without | With |
|---|---|---|
| p99, ms | 659 (641 to 674) | 656 (649 to 669) |
| CPU for a block, ms | 358 (316 to 384) | 342 (316 to 353) |
| Largest resident size, MiB | 92 (86 to 95) | 91 (88 to 106) |

That shows no cost, but its noise is above 2 %, and the runs are too short to fill the ring. So both were also measured directly, on a development build:

- In a profile of six real nodes, 67 of their 25,095 samples were in the recorder, the sampler or the encoder: 0.3 %. That leaves out code inlined into callers, and the allocator.
- Filling one node's ring twice over raised its resident size by 4.6 MiB, and serving it ten times by 8.7 MiB in all.

At 3,000 simulated nodes, eight blocks leave 129 MiB of traces, and explaining one takes 0.8 s.
