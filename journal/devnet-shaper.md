# Lossy links on one machine, without root

**A process of our own stands at every roster address, and delays, drops and caps datagrams in ticks of a millisecond.** So real nodes run on lossy links
without root.

## The problem

The devnet should show real nodes on long, lossy, capped links to anyone who can run `cargo`. The
kernel's own tools for that (`tc netem` in network namespaces) need root, so the packets have to pass
through a process of ours. Forty nodes at 300 Mbit/s send a million packets a second while a block is
in flight. The shaper shares its cores with those nodes, and whatever it adds to a packet's delay is
added again on every hop of the figure that we want to measure.

## The design

The shaper binds every address in the roster, and each node listens on another port. A datagram for a
peer therefore arrives at a socket that stands for that peer, waits as long as the link model says,
and leaves from the socket that stands for its sender. The node needs no switch for this: a listen
address that differs from the roster's is what any node behind NAT has.

Each thread owns the sockets of about five receivers. A packet's bytes stay on one thread, and so does
the receiver's downlink. Only the senders' uplinks are shared, under a lock that is taken once for each
run of datagrams. Runs come in whole through GRO and go out through GSO.

## How often to wake

The kernel stamps each datagram as it is sent, so the shaper loses no accuracy by reading it late. That
lets a thread sleep through arrivals and work in ticks. Each tick hands over what is due by half a tick
from now, grouped by sender. With nothing due, the thread blocks in `poll`.

`examples/shaper_load.rs` measures the shaper alone. These are single runs on one machine (32 virtual
Xeon cores, with other work on them): 40 senders at 60 % of their caps, which is 600,000 packets a
second, in runs of 20, at 30 % loss. The error is the arrival time less the delay and the time on the
wire, so it includes some real queueing.

| Tick | Cores | Packets a send | Error, p50 | Error, p99 |
|---|---|---|---|---|
| none: wake for each event | 4.05 | 1.4 | 0.12 ms | 1.4 ms |
| 0.25 ms | 1.98 | 3.8 | 0.17 ms | 1.4 ms |
| 0.5 ms | 1.61 | 5.5 | 0.21 ms | 1.5 ms |
| **1 ms** | **1.30** | **7.7** | **0.25 ms** | **1.9 ms** |
| 2 ms | 1.16 | 9.8 | 0.37 ms | 3.4 ms |

One millisecond gives most of the saving, and fewer sends also mean fewer wake-ups for the nodes. Past
it the error grows faster than the cost falls. A packet can also come up to half a tick early.

At 950,000 packets a second the shaper took 1.5 to 2.0 cores with runs of 20, and 2.5 to 3.6 with runs
of 4. Four senders at 95 % on two cores took 0.19 of one.

## A wrong guess: that a lock on the uplink is enough

Threads come upon one sender's packets in their own time, so the uplink sees them slightly out of
order. We expected an error of at most a tick. But when a later packet is offered first, a plain queue
writes off the time before it as idle, and the earlier packets then queue behind it. A sender at its
full rate never wins that time back, so every stall of a thread became a standing queue: at 100 % load
the median packet was 3.5 ms later than through an exact uplink, while the shaper believed itself
0.75 ms late at p99. Nodes back off when delay grows, so this would have changed what they do.

The uplink now remembers its recent idle times and gives them to packets that are offered late. In one
run of each, back to back, the p99 error fell from 6.8 to 3.8 ms at 95 % load and from 4.7 to 2.0 ms at
100 %. At 60 % it was 1.9 before and 2.4 ms after. The machine was busy and these figures are noisy, so
a test pins the property itself: packets offered 10 ms out of order leave when they would have in order.

## Keeping the measurement out of the way

Without root the shaper cannot raise its priority, so the nodes run five steps lower. The price is that
they also yield to whatever else runs on the machine. The devnet therefore reports how many cores all
else took, and warns when the cores were full.

Fetching and hashing each block on each node moves 320 MiB for every block. One node in sixteen is
asked at once, to catch a block that is announced before it can be read. The others are asked in turns
from 1.1 s after the block was first seen, by threads at low priority. The threads that read the streams
of deliveries do nothing else. We chose this by reasoning and have not measured it against fetching all
at once.

## With real nodes

At 40 nodes, 30 % loss and one 8 MiB block every 2 s, on an otherwise idle machine with 32 virtual EPYC
cores, the shaper carried 10 to 12 million packets a run, a little over four to a send. It and the
clients took 1.2 to 1.4 cores, and no socket buffer overflowed. But the nodes took over ten cores on
average, and all 32 for about a fifth of the time. The shaper was then 3.5 to 6 ms late at p99 (six
runs), against 0.75 to 1 ms in most runs alone. At that size the machine, not the protocol, sets part of
the latency, and the report says so. Without arguments the devnet runs one node for each core, at least
4 and at most 24.

Socket buffers here were 4 MiB. The 208 KiB of an untuned system has not been tried. It holds about
10 ms of one full downlink, ten ticks, and the devnet counts and reports what overflows.

## Leaving nothing behind

Each node is started through a hidden command that asks the kernel to kill it when its parent dies, and
then becomes the node. That needs no `unsafe`, and works on a paused node too. A shell that waits for a
pipe to close removes the nodes' directory, however the devnet ends.
