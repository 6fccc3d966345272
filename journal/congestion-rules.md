# Congestion control as a whole

**History.** This is the design shortly before 0.4.0. The comments in `rhizome-congestion` state the present rules.

A node needs no rate in its settings. It finds out how fast it can send and receive, keeps its full speed through
random loss, slows down at a real bottleneck, and comes back when that is gone. The code is in `crates/rhizome-multicast/src/congestion`, and
[the journal](limits.md) has the measurements and the designs that lost.

## The rule

Traffic is cut into samples of about 50 ms. A bottleneck that is offered the rate `r` drops packets or builds a queue, and over an
interval `T` in which the queue grows by `dq` its capacity is

```text
C  =  r  ×  (1 - loss) / (1 - p)  ×  T / (T + dq)
```

`p` is the link's random loss. The first guess at it is what the link's reports lose while the node is idle.
A sample is *congested* if it shows drops beyond `p`, or a queue. Four things then move a limit:

| | When | What |
|---|---|---|
| Probe | A clean sample fills the limit | The limit rises by 1.6 %, then by 6, 25 and 50 %. A congested sample takes the last step back. |
| Cut | Congestion has lasted 250 ms, which is longer than a burst of loss. Drops with a queue, or a queue that a light load builds fast at the uplink, need two samples, and on a path one, or there just a queue once it has a limit. | The rate becomes the best `C` of that time, so never less than has just got through. A light load with no queue has not measured `C`, and leaves a downlink 200 Mbit/s and any other limit 25. |
| Undo | A rate near what got through loses the same share, or heavy loss ends at once | The loss is random, or was an outage. The cuts are undone, and random loss is excused. |
| Lapse | No congestion has confirmed the rate for 3 s | The rate rises, whether or not it is in use. |

A sender hears of congestion a round trip late. If the packets that were in flight at a cut then carry over 15 % more than the new rate, the uplink returns to what they carried.
Any load adds to a queue that a TCP flow keeps standing. So where the idle delay is over 8 ms, only drops cut a line below 200 Mbit/s, or a path below 25.
The same holds for a queue of over 30 ms under a load that does not fill its limit, because a delay that has risen looks like a queue at any load.
An uplink that is offered over 400 Mbit/s and drops half of it is cut after two samples, but no lower than 200 at first.
Drops under a load that does not fill the uplink's limit cut it to the best throughput of the last 3 s, or to 200 Mbit/s. That finds a policer whose bucket has passed the trains.
On a downlink with no queue such drops may be the senders', and cut no lower than the lesser of those two.
Under a backlog all the neighbours' downlinks have short queues. So a queue of under 12 ms with no drops slows the uplink until it has drained, but does not cut it.

## Three limits

| Limit | Kept by | Moved by | Acts through |
|---|---|---|---|
| The uplink | the sender | what its links have in common | its pacer, and its price in the trees |
| The downlink | the receiver | what its links have in common | a grant to each neighbour, in proportion to what is requested from it |
| A path | the receiver | what one link shows beyond the others | that link's grant, and a toll on stripes and requests that use it |

A limit of the whole node falls only if more than a third of all its links show congestion, and two thirds of those in use. It rises
only if more than a third are clean. So a third of the neighbours can move only their own links, up or down.
A sender whose own uplink is congested, has a rival, or is below 100 Mbit/s, says so in its reports, and its neighbours then blame no path.
If over a third say so, drops without a queue cut no downlink of over 800 Mbit/s. If a sole neighbour says so, neither do a queue or drops of under 13 % cut a limit that is not filled.

Until there has been congestion, the grants add up to 1.5 times the uplink's rate or the fastest that anything has arrived. One block does not
need that, but it keeps a dozen senders with a backlog from flooding the node. An operator's `downlink_mbit` narrows them only while arrivals are close to it.
The toll is what makes a block cross a narrow ocean path little more than once. An uplink that has dropped packets gets short runs of pieces,
which fit a small token bucket or a nearly full queue.

A socket that overflows looks like a narrow downlink, and is treated as one. Delay is excused while the node's own timers run late,
since sending less does not help a host that is short of CPU. A block's timeouts stretch by that time too, so such a node does not ask twice.

## Beside another flow

A flow such as BBR keeps a queue full, and takes whatever a node gives up. The uplink and the downlink recognise such a *rival*, and [hold a share](shares.md).

| Sign | It holds for |
|---|---|
| While the node is idle, five links in six have a queue in one direction | 6 s |
| A queue drops much, then passes over 30 %, then under a third as much | 6 s |
| A queue drops 94 % of an uplink's load twice, then passes three times as much and over 25 Mbit/s, but under half | 6 s |
| A queue of over 12 ms drops 94 % of an uplink's load of over 400 Mbit/s | The queue's first second |

Beside a rival, no cut goes below twice the best throughput of the last 3 s. Until half a second of sending has passed without heavy drops, the uplink sends packets singly, since a full queue
drops the rest of a run, and redundancy covers the drops. While most packets are dropped, the limit is up to twice the rate, but no more than 800 Mbit/s or the rate.
A queue that stands for 3 s ends all this, because a line that has all but failed shows the same signs.

## Trains of padding

A block is over within a few round trips, so the uplink's rate has to be known beforehand. In its first seconds a node sends
trains of padding to all its neighbours, doubling the rate until a train meets a queue or loses a fifth: about 5 MB in all at 300 Mbit/s.
Delays that wander would hide a short train's queue, so where they do, each train lasts 250 ms.
A path on which a train queues and loses most of its packets is taken to be as narrow in the other direction.

## What is remembered, and how it ends

| What | How it expires, or is tested again |
|---|---|
| The uplink's rate | Every block that fills it probes it. After a deep cut, a train tries the old rate within about half a second. A rate below 174 Mbit/s that no block confirms gets a train every 3 s while blocks flow, below 87 even if the node is busy, and one at 200 Mbit/s unless that meets a queue. After a silence, the next block starts a quarter faster, and below 87 Mbit/s with a train at 200. A higher one gets a train for each 512 MiB of blocks, sent or received, unless it is a policer's. |
| The downlink's limit | Every block that fills it probes it. After 3 s unconfirmed it returns to the fastest recent arrivals, or 200 Mbit/s if that is more, and then rises by 15 % every 3 s. |
| A path's limit | The same, but it returns to 25 Mbit/s, by trebling. A recent cut also ends if the sender's uplink or the node's downlink proves to be the cause. |
| The time for which the producer's blocks will fill its uplink | It follows the uplink's rate. |
| The rate before a cut, the congested samples, and the best throughput | 3 s. |
| A rival | 6 s after its last sign. |
| Excused loss | 16 s, or until a sample under load loses less. |
| A link's idle loss and delay | An average over 64 idle reports, and never far above what the link loses overall. Until a link has been idle, its overall loss stands in, up to 35 %. Where it is too low, the undo corrects it. |
| Whether the uplink drops packets, and so needs short runs | Until the next cut, undo or congested train. |
| The fastest arrivals | They fade by 13 % every 3 s. |
| How far delays wander | An average over about a second. It rises only while the node is idle, and falls at any time. |
| Late timers | They fade by half every 2 s. |
| The wait for reordered packets | 3 s. |
| The two rates in the data directory | They are a restart's first guess, and end like any other. |

## The publisher

A block is not signed until the producer's uplink is about to be free of the one before, and over a third of its neighbours keep up:
they lack no more than they took in the last tree delay, or 32 generations. A block counts for as long as they
still want it, however old it is. A neighbour that has sent no feedback on it for 0.7 s and a round trip is not waited for. So a third of the neighbours, dead
or lying, can neither open this window nor hold it shut. Two thirds can hold the producer up, by asking for a block for ever.

The exception is a block that two neighbours had on time. It counts for only 1.8 s, so that slow neighbours do not make the next one late for all. Two liars can therefore
have a slower mesh sent a block every 1.8 s.

So a `PUT` waits, and the mesh sets the pace. Blocks in a backlog have no parity. If the blocks that wait need over 1.2 s, or one has waited that long, or the window has long been shut, for this block or the last, and
the neighbours are too slow to open it soon, `PUT /v1/blocks/{height}` answers 503 with `Retry-After`, and nothing is signed.

## What an operator sees

`rhizome status` gives the uplink's rate and the downlink's limit, and a note for a line or a path that is too slow for large
blocks. `/v1/peers` and the metrics add each link's random loss, its path's limit and the neighbour's grant. Set `uplink_mbit` or
`downlink_mbit` only to leave part of a line to other traffic.

## Limits

- Beside BBR on its own line, a node loses 60 to 75 % of what it sends. Simulated, a block of 8 MiB then takes 0.6 to 0.9 s at 1,000 Mbit/s. At 300 to 500 it takes 1.2 to 1.65 s, and the producer uses 0.4 cores.
- Beside BBR on a shared path, blocks through that path take seconds. No path is held below 4 Mbit/s, so hundreds of links through one thin pipe still overload it.
- A downlink below 200 Mbit/s with a deep queue may be found only once that queue drops packets.
- Any fall in a rate is found only by flooding the line for a few round trips, and a limit that has lapsed is found in that way again. With small
  blocks, restarts and changing rates that is often over a tenth of the traffic, which breaks `polite`.
- So do most policers. A large bucket passes a train at any rate, so the first blocks flood it, and later ones lose about 15 %. At a policer that many links share, no one link's cut
  cures the loss, so the loss is partly taken for random.
- A node that sees no blocks does not test its uplink. If a slow line heals meanwhile, the next block takes about half a second longer. If it does not, that block floods it for a moment.
- After all lines have been very slow for some seconds, paths may stay marked as narrow. That broke `recovers` in 1 of 24 simulated runs.
- A producer deals stripes to a first hop that grants it almost nothing, so four such neighbours can take a block from 0.7 to 1.5 s.
- `stable` has little slack. On real processes, overloaded lines of 100 Mbit/s [carried 80 to 92 %](overload.md#what-it-measures) of what they could. In simulation it breaks in
  one random disturbance in fifty that has a backlog. A sole producer whose line is wholly out signs until it has over 1 MiB waiting, and then says `busy`.
- If two thirds of its neighbours imitate a bottleneck from the start, a node stays at its first guess of 200 Mbit/s.
- Grants do not follow the CPU. A mesh that is short of cores [slows down](cpu.md#short-of-cores) and makes its publisher wait.
- ECN is not used.
