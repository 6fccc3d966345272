# Datagrams: small frames share one

**Control frames for one neighbour now share a datagram, and adverts wait for a ride. That saves 580 of a relay's 21,900 datagrams a block, and with shared sends 490 of its 2,640 calls.** The p99 is unchanged.
Five datagrams in six are pieces, so framing alone cannot bring the total to 20,000. All figures are simulated, without payloads, at 8 MiB and 30 % loss, unless they say otherwise.

## The problem

On [the stand-in's machines](stand-in.md) a datagram costs about 18 µs outside the node, whatever its size. A real relay there sent 14,890 a block and received 10,110.

The report now has `datagrams_per_block`. The simulator and the devnet count in the link model, and `scripts/machines.py` at the interface, so it can count a node of any release.
`sim --counters` splits sends and datagrams by kind. A bundle counts under its first frame.

## The roofline

A block of `B` bytes takes `B / p` pieces of `p` bytes. A relay receives that many, and on average sends as many again, divided by 0.7 for the loss.

| | Received | Sent | Both |
|---|--:|--:|--:|
| Pieces of 1,448 bytes: all of an IPv4 packet, with no head or coefficients | 5,794 | 8,277 | 14,071 |
| **Pieces of 1,323 bytes** | 6,341 | 9,059 | **15,400** |
| One manifest for each of 205 generations | 205 | 293 | 498 |
| Feedback to 12 neighbours every 17 ms, for 0.5 s | 247 | 353 | 600 |
| Keepalives to them every 100 ms, for the other 1.5 s | 126 | 180 | 306 |
| **This protocol with no surplus and no copy** | 6,919 | 9,885 | **16,800** |

It needs about 950 sends: a run and a manifest for each generation, and the feedback and keepalives.

## Where they went

What the mean node sent for a block before these changes, among 100 nodes on the measured map. Each column is the mean of two seeds with six blocks.

| | Datagrams | Sends | Datagrams with 0.2 of a core each |
|---|--:|--:|--:|
| Pieces | 10,565 | 740 | 11,337 |
| Feedback | 647 | 647 | 607 |
| Adverts | 521 | 521 | 1,539 |
| Manifests | 433 | 371 | 467 |
| Direct datagrams, such as polls | 181 | 181 | 208 |
| Probes, echoes and handshakes | 167 | 167 | 154 |
| Keepalives | 101 | 101 | 291 |
| Headers, inventories, tests of paths and the rest | 153 | 153 | 158 |
| The median relay, sent and received | 21,600 | | 25,700 |

We had expected keepalives to be the largest of the small items. It was adverts. An advert holds a load and 32 distances, of which one has nearly always drifted, so a forest hardly ever
settles: 20 adverts a second to each of 12 neighbours make 480 a block.

## What we changed

1. **Bundles.** The control frames that are due for one neighbour go in one datagram, which takes the place of a keepalive that is due. Two copies of a frame never share one, since they would be lost together.
2. **Riders.** An advert in which no route or subscription has come or gone waits for the link's next control packet. That is feedback while a block flows, and otherwise the keepalive, within about 100 ms. So it needs no timer.
3. **Shared sends.** Runs or manifests of one size for one neighbour go to the kernel in one call, if the uplink would send them one after the other anyway. At first [nothing capped such a send](bugs/joined-runs-outgrow-reassembly.md).

Among 50 nodes, with five blocks:

| | Seeds | Sent and received | Sends | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| Before | 6 | 21,861 | 2,639 | 632 | 746 |
| **1 and 2** | 6 | 21,278 | 2,264 | 633 | 743 |
| **And 3** | 4 | | 2,149 | | 751, against 756 on those seeds |
| 1 and 2, with one repeat fewer of urgent feedback, and only the first copy of a new route at once | 6 | 21,142 | 2,146 | 642 | 760 |

Bundles and riders were measured only together. The third change saves only sends: 55 of manifests and 56 of pieces. Its build also had later work on the packet thread.

## Against the aim of 20,000

**It is missed.** These runs have 300 nodes on the measured map, ten blocks and one seed each, at `efc5e6b6`. So they include the tick, the new rules of blame and the refitted costs.

| | Sent | Received | Both | p99, ms | The mean node's pieces, sent | Its other datagrams | Its sends |
|---|--:|--:|--:|--:|--:|--:|--:|
| The target | 12,326 | 8,551 | 20,877 | 673 | 10,460 | 1,848 | 2,740 |
| With 0.2 of a core each | 12,150 | 8,420 | 20,570 | 1,368 | 10,179 | 1,918 | 2,638 |

Among 300 real nodes, `945eea52` had 22,100 and 0.3.0 had 24,100.

What is left, in datagrams sent: 1,400 pieces beyond the least, 420 direct datagrams and probes, and 200 copies of manifests. Pieces took 1,016 sends in the first run, against 584 among 50 nodes in
the earlier build. We have not found out why.

[A later look](last-third.md) sorts the surplus by its causes.

## What we did not take

**Fewer copies of feedback.** The last row above saves 136 datagrams and costs 17 ms, so those copies do buy time. A period of 25 ms for 17 saved 129 datagrams of 21,963 at the same p99 (eight seeds).
But the period also sets when a silent peer is *out*, and we did not try that under faults.

**Fewer copies of manifests.** A relay sends 433 where 293 are needed, and [fewer cost time and bytes](manifests.md). We did not measure that again.

**Wider pieces.** A piece is a whole number of elements of 31.5 bytes. By calculation:

| Elements | Payload on the wire | Left for head and coefficients, IPv4 / IPv6 | Widest coefficients with the longest head, IPv4 / IPv6 | Datagrams saved |
|--:|--:|--:|--:|--:|
| 42 | 1,329 | 119 / 99 | 16 / 16 bits | |
| 43 | 1,361 | 87 / 67 | 16 / 11 | 430 |
| 44 | 1,393 | 55 / 35 | 8 / 3 | 840 |
| 45 | 1,425 | 23 / 3 | none | |

The link's 24 bytes are a tag of 16, the kind, an index and a number. The head's 12 to 19 are half binding and height. Trimming both might free 8 bytes, and an element takes 32.
Coefficients grow each time that a relay recodes below full rank, so 44 would end that recoding on IPv6 after one hop. 43 would work, with a limit on coefficients for IPv6 links.
But a producer's roster entry has one generator for each element, and its headers name them by hash. So every producer would need a new entry, and nodes would have to carry two widths. It is not built, and is the largest gain that framing has left.

**Feedback in a piece's spare room.** A piece with 2-bit coefficients leaves 98 bytes over IPv4. Feedback takes 32, the link's report 30, and the ranks up to one for each of about 220 generations, so it would seldom fit.
And all datagrams of a segmented send but the last are of one size, so a rider on one piece pads the whole run or needs its own call.

**A control packet as the short last segment of a run.** It saves a call and no datagram: we estimate 250 to 400 calls of 5 µs a block. But the link's report would then wait behind its run and read that as a queue,
and a card that loses segmented sends would lose feedback too. It is not built.
