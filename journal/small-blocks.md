# Many small blocks at once

**Small blocks have a forest of their own: eight stripes with three roots each, kept for 24 producers.**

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
