# Manifests: ahead of the data, with copies where they matter

**A manifest goes down its tree ahead of its pieces, and gets further copies only if it is still unconfirmed when they leave.** Sending one copy at a time cost
200 to 350 ms and saved no bytes.

## The problem

A piece cannot be checked, and so cannot be passed on, until its generation's manifest is there. The
pieces are coded against loss and the manifest is one datagram, which is lost three times in ten. On a
long link, asking again costs more than all the rest of the way.

## The options

**Slivers.** Erasure-code the manifest and put a part in every piece. It cannot then be lost apart from
its pieces. But 68 bytes in each piece is 5 % of all traffic on every link, clean ones too; the IPv6
budget at MTU 1,500 has no byte to spare, so pieces would be narrower; and slivers cannot be checked
until they are put together, so they need a buffer for each sender. We did not build this.

**Copies, sent ahead.** The producer commits faster than it sends, and standing orders mean that a
relay knows its children before any data comes. So a manifest runs down its lane at once, alone, and is
sent again if a status shows it missing. On a near link that settles it before the pieces arrive, with
nothing wasted. If it is still unconfirmed when pieces go out, copies are added until the chance of
losing all is small: 4 %, and less for a burst that is urgent or feeds many nodes.

Simulated: 300 nodes, 2 blocks, 30 % loss, measured cities, producers in Frankfurt, Singapore and
Washington. The Singapore runs were slowed alike by an unrelated fault in routing, since fixed.

| | `--tune` | p99, ms | Received, mean |
|---|---|---|---|
| One copy at a time | `manifest_risk=100` | 1,025, 1,187, 994 | 1.33 |
| **Copies down to a 4 % risk** | | 672, 975, 734 | 1.30 |
| Copies down to 0.3 % | `manifest_risk=0.003` | 674, 1,004, 682 | 1.34 |
| Two generations ahead, not 32 | `manifest_lead=2` | 688, 1,038, 679 | 1.31 |
| All of them at once | `manifest_lead=200` | 657, 979, 661 | 1.31 |

## What we chose, and got wrong

Copies. One at a time costs 200 to 350 ms and saves no bytes, because the stalls that follow cause
duplicates. More copies than ours cost 3 % and gain nothing that shows through the noise.

We expected the lead to matter both ways: too short, and near links would pay for copies; too long, and
200 manifests would reach a relay together and hold up its first checks. Neither shows. The producer
commits at the pace of a lossless link, so even a lead of two grows as the block goes on, and opening a
manifest became several times cheaper with [the curve kernels](curve-lanes.md). We kept 32, since a
processor without those kernels still pays 38 ms for a whole block's manifests.

Copies sent back to back die together in an outage. So do the pieces behind them, and both are then
[repaired](repair.md) the same way.

## The lead that was not there

The lead made no difference above because there was none. The producer *committed* ahead, but queued each
manifest with its generation's pieces, so every link paid for three copies or more. We found out by counting:
a node received 2.26 copies of each manifest, whatever the lead.

Now the producer sends one copy to the root as soon as it has it, starting 100 generations ahead. Nodes
receive 1.55 copies, which saves 2 % of all bytes, and the p99 fell from 663 to 657 ms (400 nodes, three
producers). We should have distrusted a knob that did nothing at all.
