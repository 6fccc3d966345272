# The transport

> **Partly superseded:** sending only to roster addresses (see [paths](paths.md)), and backing off (see [congestion](congestion.md)).

**Links are our own protocol over UDP, with a handshake after WireGuard's, an estimate of loss and no retransmission.** TCP and QUIC would take 30 % loss for
congestion.

Blocks must cross links that lose 30 % of their packets each way. TCP and QUIC read that loss as
congestion, and a stream makes every later byte wait for an earlier one. With network coding no packet
matters in itself, so we need much less than they offer: packets that are authentic and private, a good
figure for loss so that the sender knows how much to add, and a brake that does not look at loss. That
is `rhizome-link`. Its format is in [docs/protocol.md](../docs/protocol.md#the-link).

Unless marked otherwise, figures here are simulated: the real endpoints in virtual time, with 300 Mbit/s
pipes and 25 ms queues. `cargo test -p rhizome-link --test link -- --nocapture` prints those for the
design as it stands. The others came from changing a constant or a test's load.

## The handshake

We began from WireGuard and changed three things. These were settled by argument, not by trial.

*No timestamps.* WireGuard stops replayed initiations with a rising timestamp. A validator that comes back
with a wrong clock would be locked out. We answer a replay, keep the session aside, and touch nothing
until a packet authenticates under it, which a replayer cannot make.

*KK instead of IK.* The roster is public, so hiding the caller gains nothing. With its key in the clear we
turn away strangers, banned peers and ineligible ones before any curve arithmetic.

*No roaming.* We send only to roster addresses. A spoofed source can then do nothing at all, and a cookie
proves who is calling rather than where from, so handshakes can be rationed per member. The price is that
a node must be reachable at its roster address. That proved too high: see [paths](paths.md).

Each step opens with three copies and adds one every 25 ms. Over a 100 ms round trip, in 300 dials:

| Loss | Median | p99 |
|---|---|---|
| 0 | 201 ms | 201 ms |
| 30 % | 201 ms | 292 ms |
| 40 % | 201 ms | 369 ms |

The first version put all replies to unauthenticated datagrams on one budget of 5,000 a second. Under a
flood of 10,000 replayed initiations a second an honest dial then never got through, because its replies
competed with the cookies for the flood. Responses now have their own allowance, and cookies and echoes
one each. The same flood costs 182 handshakes for 30,000 initiations, and the honest caller is in after
318 ms. Past 20,000 a second, cookies go to a share of callers only and incoming dials slow down. Links
that are up and the node's own dials do not depend on those budgets.

## Knowing that a link is dead

"Nothing heard for 1.5 s" misses one-way paths, and it fools a paused node, whose socket is full of old
packets from peers that have long since dropped it. So we ask when the newest packet of ours that is known
to have arrived was *sent*. One rule covers silence, one-way paths and pauses. Both ends of a cut link
are down after 1.35 to 1.5 s.

With 18,000 links in the mesh, loss alone must almost never do this. Our first rule had a doubting end
report every 25 ms, and we assumed that its peer would come to doubt at the same time. Over a long path
it does so too late: at 50 % loss and 250 ms, all twelve links of a test died within 30 minutes. Doubt is
now a flag in the report that speeds up both ends, and none of the twelve dies.

## Measuring loss

An estimate five points low leaves a generation about two pieces short and costs a round trip; one that is
high wastes the uplink. It should be steady and also quick.

| Estimator | RMS error at 20 % loss | Packets to follow 0 to 30 % (median) |
|---|---|---|
| Average over 1,020 packets | 1.0 points | 1,860 |
| Average over 128 | 2.7 | 300 |
| **Over 1,020, restarted when an average over 96 disagrees** | 1.2 | 230 |

A small step is the chosen one's weak case: from 20 to 30 % it takes 420 packets, where the short average
takes 190.

Before the first block there are only keepalives. At 30 % loss the error is 4.3 points after 1 s, 3.8 after
4 s and 2.3 after 30 s. Without the node's other links as a prior it is 6.8 after 1 s.

Two first attempts were replaced. We counted a gap as lost at once and took it back if the packet came
late; under 10 ms of reordering that gave an error of 2.5 points with a p99 of 9.5. Reading the replay window
one tick late gives 1.0 and 2.9, the same as with no reordering. And we counted an outage as twelve losses,
which now and then tripped the change detector and threw the estimate by 13 points. A run of more than
twelve losses is now not counted, and a 150 ms outage moves the estimate by 2.5 points at most. So where
loss comes only in long bursts the figure is *below* the long-run mean. That is meant: a burst takes the
redundancy with it, and rank feedback is what repairs it.

## Backing off

Normal traffic is line-rate bursts from twelve senders into one downlink, so there is often a queue, and
slowing down for it would only make a block late. We cut the rate only for a queue that stands, judged by
one-way delay so that a queue on the way back is not blamed on us. With 2.4 ms bursts at random times, for
400 ms in every 2 s, summed over twelve links and 100 blocks:

| Downlink load during a block | Cuts | Packets that overflowed |
|---|---|---|
| 70 % | 0 | 0 |
| 85 % | 4 | 286 |
| 95 % | 59 | 6,646 |
| 110 % | 642 | 72,823 |

Jitter looks like a queue. With 30 ms of it a plain threshold made 68 false cuts in 30 blocks. Subtracting
twice the excess that the link shows when idle makes none, at the price of being blind to a 25 ms queue on
such a path.

Sending flat out into a 50 Mbit/s bottleneck, every setting tried filled 98 % of it or more. They differ in
the share of packets that overflow:

| Cut to | Growth time | Overflow, 20 ms round trip | 200 ms |
|---|---|---|---|
| **0.7** | **400 ms** | 7 % | 23 % |
| 0.85 | 400 ms | 9 % | 36 % |
| 0.7 | 150 ms | 16 % | 58 % |

That is poor beside a real congestion controller, and we accept it: this is a brake for a wrongly
configured rate, and it must let go within a second so that the next block starts at full speed. An uplink
that is really 100 Mbit/s rather than 300 is used to 96 %, with 16 % overflow.

This test also killed the link outright at first. A full queue drops nearly every small packet that travels
right behind a large one, so bulk got through and no report did: no echo, no delay sample, no cut, and
after 1.5 s no link. We guessed that the ticks were in step with the bursts and added jitter to them, and
we let acknowledgements renew a link; the link still died, now from the receiver's end. The cure was to
take "bulk is acknowledged but no report is echoed" as a standing queue in itself.

## Cost

Measured on one machine, a shared Xeon server, in a release build with warm caches:

| | Seal | Open |
|---|---|---|
| Bulk, 1,428 bytes | 278 ns | 228 ns |
| Bulk, 80 bytes | 111 ns | 95 ns |
| Keepalive | 115 ns | 123 ns |

A handshake costs 0.6 ms for both ends together. All links share one timer, so an idle node wakes for it
ten times a second.

## Known limits

- Keys are ratcheted by packet count, not by time. A link that carries only keepalives uses one key for
  about seven hours, and a ratchet does not recover from a stolen session state.
- A peer can lie about its loss (up to 0.6), its round trip and its queue. That changes what we send to it,
  and nudges the first guess for a new link.
