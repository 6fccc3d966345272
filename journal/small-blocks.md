# Many small blocks at once

**Small blocks have a forest of their own: eight stripes with four roots each, kept for 24 producers.** With the ledger of withholders,
500 blocks of the load below took 251 ms on a fresh seed, for 1.30 times their bytes.

Figures are simulated without payloads, on `scenarios/profiles/many-proposers.toml`: 100 nodes, and five blocks of 256 KiB every 100 ms from twenty producers.
Times are the p99 in milliseconds, of seed 1 unless said. The physical limit is 145. Over 60 blocks, gaps under 20 are noise.

## The problem

At 0.3.0 this load took 727, and 425 with nobody hostile. An outside study found four causes beside the withholders: five forests for twenty producers,
grants of 2 % to idle senders, a setback of 2 s for each height, and one root to a stripe. Our traces with twenty forests agreed. The slowest 2 % of deliveries took
387: 136 before the generation left its producer, 207 on the wire, 31 in queues and 9 in repairs. One producer in Singapore sent a stripe to Europe by way of Auckland.

A fifth cause made waits of seconds, and was [a bug](bugs/late-blocks-evict-each-other.md).

## Roots

Three roots cost a block of 256 KiB 20 ms of its producer's uplink, and one of 8 MiB 700 ms. Trees are built before any block, so who decides? We weighed four rules, and built only the last.

| Rule | Why not |
|---|---|
| Follow the size of recent blocks | There are none at the start. A guess of one root spoils the first hundred small blocks, which is more than a p99 forgives. A guess of three spoils the first large one, and any large one among small ones. |
| Follow the roster's largest block | Nobody sets that tightly, so it would be a setting to tune. |
| Keep the trees, and push further copies that climb | A copy climbs only as far as the next withholder, and the trees are not shaped for it. |
| A second forest | More adverts. But with eight stripes one takes 41 bytes, not 113. |

The second forest also settles how many producers are warm. Large blocks come slowly, so five forests ahead are still enough for them. And the price on load now counts stripes that
carry something: before, such a block used 7 of the 32 that were balanced. Every node tells a small block from its header, by generations and pace, so the header is unchanged.
A producer drops roots while half of its uplink could not keep up with them.

## Each step

With nobody hostile, over 60 blocks. The second row has two changes, which we did not measure apart.

| | p99 | Received |
|---|--:|--:|
| Twenty large forests, over 80 blocks | 383 | 1.26 |
| Small forests with one root, and no setback among concurrent heights | 253 | 1.26 |
| An equal share of the downlink for every sender, until it has been full | 239 | 1.26 |
| In place of that, a quarter for every sender | 251 | 1.26 |
| An equal share, three roots, and the producer's own copies first | 240 | 1.26 |

We had expected to need the quarter, which overcommits a downlink three times. We had also expected roots to gain here, and they do not.
Our first try with them received 1.39: the producer took the further copies for second ones, wrote its first hops off, and released parity.

The setback now counts bytes and not heights. So a hostile producer's early block passes for a pressing one only if it is as small as it is early.
In `attacks/crowders.toml`, `isolated` holds, with a p99 of 965 against 1,015.

With a tenth withholding, and the ledger in place, over 100 blocks. The first blocks dominate such a run, so the count of slow deliveries says more than the p99.

| | p99 | Over 300, of 9,000 | The last 20 blocks | Received |
|---|--:|--:|--:|--:|
| Three roots | 352 | 338 | 287 | 1.29 |
| Forests reviewed every 50 ms, not 250 | 336 | 197 | 243 | 1.29 |
| That, and a third of the price on load: rejected | 345 | 228 | 255 | 1.29 |
| Every 50 ms, four roots, and a repair priced six times as high without parity | 323 | 157 | 228 | 1.30 |
| Those two without the quicker reviews | 328 | 236 | 260 | 1.29 |
| All three, and the ledger's short cuts | 307 | 114 | 245 | 1.37 |
| And no repeats to bystanders | 305 | 101 | 241 | 1.36 |

Only a forest that has had a block in the last 4 s is reviewed so often. We did not play one root against the ledger, so what the roots gain there by themselves is not measured.

## What a block costs

A block of 1 KiB cost each of 40 nodes 109 datagrams, of which one was the piece. Each peer got the header three times at once, and again every 17 ms until it answered, and feedback as often.
Now a peer with no part in the block gets only news, while other blocks keep its link alive. That makes 49, and 376 in place of 391 for 256 KiB.
A longer period for all small blocks would have been simpler. But a peer counts as out after 3.5 periods, and the ledger must tell an outage from withholding sooner than that would allow.

An idle node keeps at most 24 small forests and 5 large ones, or 16 that its host names, however many members there are. By arithmetic their refreshes come to 19 KB a second, against 7 before.
Once it has seen only large blocks, it keeps two small ones. In the target's load the small forest adds about 10 KB to a block, or 0.1 %.
Parity is unchanged: one generation of it would add 0.15 to a block of 256 KiB, which has no such room.

## What is left

- With nobody hostile the slowest deliveries spend about 165 on the wire, in five hops. Shorter routes by a lower price gained nothing.
- A sole producer of 256 KiB every 14 ms fills half of its line. Among 16 nodes it is a little quicker than before, 424 against 443, but they receive 1.60 against 1.50.
- Rules for a block's *tail* apply to all of a small one. One of them [kept a remote node behind](bugs/remote-node-stays-behind.md), and others may cost bytes.
- Two checks on adverts count on 32 stripes, and never act in a small forest: the raising of all a neighbour's offers (T10), and the doubt about one that subscribes to most (T12).
  With 9 of 30 nodes turning into sinkholes, 250 blocks took 346, and 433 at worst.
