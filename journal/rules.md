# The numbered rules

**History.** This is the list of rules that other entries cite by number, as it stood shortly before 0.4.0. The comments of each module now state its rules, and this list is not kept up.

This page has every rule by which a node decides something, with its numbers. Beside each is the [promise](../README.md#what-it-promises) that it serves, or
the measurement that set it. [The architecture](../docs/architecture.md) has the words,
[the protocol](../docs/protocol.md) the frames, and [another entry](bounds.md) the bounds on queues and memory. [Recovery](recovery.md) says when each belief ends.

Costs and penalties are in milliseconds, so that they add to delays. `rtt` is a link's round trip. A node reviews its trees, scores and catch-up every 50 ms (100 while it is idle),
and its requests every 5 ms, or on the next tick. A block is *live* for 4 s from its publication, and its *deadline* is at 1.25 s. Its *tail* is the last 8 generations that a node lacks.
A block of 8 MiB has about 205 source generations.

## N. Neighbours

| | Rule | Serves |
|---|---|---|
| N1 | A link carries a report every 100 ms, or 25 ms while it is new, busy or in doubt. It ends 1.5 s and a round trip after the newest packet left that is known to have arrived. That can be under 1.5 s after a crash. | `on-time` after a crash; [transport] |
| N2 | A pair's *lot* is a hash of their keys and salts. A node may link only with the 256 or so members of lowest lot, its *pool*. Two members with at least `k` times the mean stake are `k` times as likely to be in it. A producer keeps to a draw of 64 by stake, but to at least 24, unless under a quarter of its last wide round answered (N7). Where over 1 member in 12 produces, that draw is like the pool's. | attackers get only their share; [eclipse], [stake-overlay] |
| N3 | A node seeks 11 neighbours and accepts 12. A free slot goes to any member of the pool that is not shunned or cut off. Below 10 links it goes to a shunned one too, if nobody else could take it (V10). | 12 peers; [neighbours] |
| N4 | When full, it keeps the 2 links of lowest lot and then the 2 of lowest `lot / stake`, and ranks the others by `lot / stake × (rtt + 10 ms)³`. A newcomer displaces the dearest if it would be among those 4, if it costs under an eighth as much, or if it is needy. | [matching], [stake-overlay] |
| N5 | *Needy* are an urgent dialler, a neighbour with 10 links or fewer, and a producer where at most 1 member in 12 produces. Need wins or keeps at most 2 slots. | [matching], [producer-links] |
| N6 | One peer may displace a link again only after 10, 40, 160 and then 640 s. It may start 6 sessions at once, and then one in 2 s. | diallers; [matching] |
| N7 | A node surveys strangers in rounds of 600 ms, and probes the silent ones again at 200 ms. A round is *wide* below 10 links, under N12, and after any change until three in a row have added nobody. It then probes the 30 most promising members and 30 at random. Members on the node's own host come last. | [survey] |
| N8 | Below 11 links, a node dials those with a free slot as they answer, cheapest first, and full ones from 200 ms. Dials are urgent below 4 links, and below 10 from 450 ms or after a failed round. From 11 it dials only whoever would displace a neighbour, and a stranger only in a wide round. | a graph that settles; [matching], [survey] |
| N9 | A peer is not dialled for 2 s after it refused a plain dial, 5 s after another refusal or a close, and 30 s after an unanswered dial. Below 4 links, a failed round waives that and any shunning. | [producer-links] |
| N10 | A neighbour that timed out, or dates from before a restart, is *lost* for 10 minutes. Each round probes the lost that would get a slot, and for ever the *absent* that would win one by lot: those that have not answered since the start or their last timeout. Nobody else is dialled in the first 200 ms after the loss. | partitions heal; [survey] |
| N11 | If most neighbours have been silent for 300 ms, they count as gone at once, and newcomers take their slots. | `on-time` after a partition |
| N12 | After 2 s with no route to any expected producer, a node urgently dials one member in each round that claims a route. | `on-time` on an island; [neighbours] |
| N13 | Below 11 links, or after 4.2 s without a live block, each round also probes 12 *witnesses*, drawn by stake. If in two such blockless rounds in a row half of them, and at least 3, got a block in the last 3 s, the node shuns its neighbour of least stake, or of equals the lowest lot. It urgently dials 2 of those witnesses that have more stake, and counts as needy while it keeps one. Not so under N12, below 4 links, while its downlink is full, or within 4.2 s of a shortage of CPU. | [eclipse], [survey], [slow-nodes] |
| N14 | A pin has a slot of its own and is probed every 500 ms while down. Only a cut-off ends it. A follower is served last. Only a block that the host has asked for by hash is taken from it, after 2 s or when no member is linked. | [pins] |

## T. Trees

| | Rule | Serves |
|---|---|---|
| T1 | Generation `g` is in stripe `g mod 32`. A node keeps a *forest* of 32 trees for each of the next 5 producers, or for up to 16 that its host names. A *small* block, of at most 32 generations that take at most 20 ms at their pace (P5), goes down a second forest of 8 trees. A node keeps that for half as many producers, and for the next 24 before any block and for 4 s after a small one. A forest whose turn is over sends no more adverts, and goes after 8 s. | [spreading], [rotation], [small-blocks] |
| T2 | A live block starts the forest that it needs, and that of its producer if it has 3 MiB or more. At most 8 forests are kept for this reason, for 4 s each. | [rotation] |
| T3 | A producer with no forest borrows the nearest expected producer's. It sends each generation to its own parent, and whoever gets a generation unasked does the same. | [rotation] |
| T4 | For each stripe an advert offers a distance or subscribes. A changed advert goes 4 times, and any once a second. It waits for the link's next control packet, unless a route or a subscription has come or gone, or the forest is under 1.5 s old. An unsettled forest is reviewed every 50 ms while it is next, under 1.5 s old or has had a small block in the last 4 s, and otherwise every 250 ms. One that lacks a route for a live block answers within 3 ms. | loss; `lean`; [rotation], [small-rules] |
| T5 | The distance through a neighbour is its offer + the one-way delay + this node's *hop* + the neighbour's lag (T11). The hop is 9 + twice the mean wait of pieces in the node's own socket, with a half-life of 4 s, in steps of 1.5 times. The *tree delay* is the median over stripes of the time to the farthest node: 240 until measured, and at most 380, like any claimed way down a tree. | [tuning], [crowding] |
| T6 | The producer gives each stripe to one *first hop*: the least `delay + penalty + step × its stripes` (T7). Over 5 stripes add 100, and are priced at 300 Mbit/s at most. Each halving of the neighbour's stake below the mean adds 60, up to 240, unless it is pinned. A first hop whose stripe no other neighbour offers within 2 s costs 380 more for 30 s. In a small forest each stripe has three further *roots*, chosen alike but by how far their delay is from that of the second, third and last quarter of the neighbours. It has fewer while half of the uplink would be 240 ms behind with so many copies. | [fewer-mechanisms], [tuning], [penalties] |
| T7 | A relay takes what the producer offers it. Otherwise its parent is the least `subtree size^0.6 × (d + late) + price`. Here `d` is the distance + the penalty + `step × (the parent's subtrees of 6 or more / 14)⁴`, and `late = max(0, d + subtree delay − tree delay / 2)² / 120`. The price is `step` for each stripe that the parent serves, and 3 for each that this node takes from it. `step` is twice a stripe's time on the parent's uplink: 22 at 300 Mbit/s. The parent's lack of stake (T6) adds to `d`, less this node's own. | [spreading], [tuning], [small-rules] |
| T8 | A parent that is lost or a suspect (V10) is replaced at once. A better one is taken with a chance of `gain / (200 × step)` at each review. Each withdrawn offer costs a neighbour 4, which halves every 4 s. | trees that settle; [spreading], [fewer-mechanisms] |
| T9 | A node that had children in the last 600 ms takes only an offer below the least distance that it has lately offered. To leave a suspect it may go higher by the link's delay, or take an offer of at most one hop more. A route has at most 40 hops. | no loops (RFC 8966) |
| T10 | A node probes its delay `D` straight to each producer. A shorter distance than `D + min(0.3 D, 45)`, or 380 through a suspect, is raised 7/8 of the way there. All of a neighbour's offers are raised until three quarters reach `D + min(0.7 D + 30, 110)`. A suspect's offers are ignored in a forest under 1.5 s old, and while 4 neighbours are no suspects. | sinkholes; [distances] |
| T11 | A neighbour's *lag* is how much later than its offers it had the last block, beyond the median neighbour, if that is over 35 ms. | [distances], [fewer-mechanisms] |
| T12 | A rate above both 300 Mbit/s and this node's own counts only as so much less load. A claim to be idle wins at most 7 stripes. The subtrees of a neighbour that subscribes to 20 stripes or more are not believed. | [fewer-mechanisms] |
| T13 | Over a path with a limit (C1), a stripe costs its time on that path beyond that at 300 Mbit/s, times 3 more than the stripes taken over it. A producer hears such a neighbour's rate as 6 times the path's. | `polite`; [congestion] |

## P. Producing

| | Rule | Serves |
|---|---|---|
| P1 | A producer signs only a height above all that it has signed, only while synced (K2), and after a start only once a quorum of its witnesses have shown its highest header. It syncs the block to its disk before it sends any. A `PUT` succeeds once a quorum of witnesses have synced the block too, which is over two thirds of their weight, and at least 2 nodes. It says `unconfirmed` after 10 s. Among three nodes it settles for one, after 1.5 s, if the other is gone. | one block a height; [witnesses](../docs/guarantees.md#confirmed-blocks); [receipts] |
| P2 | A block is signed 20 ms before the uplink should be free of the last, going by its pace (P5) and parity, and only while over a third of the neighbours, or of their stake, keep up: they lack at most 32 generations, or what they took in the last tree delay. One that has sent no feedback on the block for 700 ms + `rtt` counts as keeping up. A block of which 2 neighbours had 15/16 by its deadline no longer counts once it is 1.8 s old. | `stable`; [producer-window], [overload] |
| P3 | A publish is refused as `busy` if the waiting blocks and the rest of the one being sent need over 1.2 s, if one has waited that long, if P2 has kept the uplink idle that long, or the last block waited that long, and at the neighbours' rate P2 would hold the next as long, if 16 are in hand, or if no neighbour has been heard for 700 ms and over 1 MiB has been signed since. So is one that would push an own block out of the window that a neighbour still lacks, for 1.5 s, or for 10 s if all do. So is one that would push out an unconfirmed block of its own, or one that came while it was out of touch. It asks for those receipts every 100 ms, until so many nodes have a rival, decline the block, or have answered only for later ones for 60 s, that all the rest could not confirm it. An accepted block waits longer if the rate falls or P2 holds it. | `stable`; [unconfirmed blocks](unconfirmed-blocks.md) |
| P4 | Parity fills a budget of 1.35 blocks. Among `n` members at loss `p ≤ 0.2`, its share is `1.35 / ((1.11 + 0.6 / √n)(1 + √(p / 32))) − 1`, and at least 4 %. The first 3 generations earn none, nor do 6.5 more for each second between blocks, up to 2 s. A backlog of over 1.2 s gets none, unless the relays are crowded. | `lean`; [redundancy], [rotation] |
| P5 | The header gives the *pace*: a generation's time on the uplink × 1.08 / (1 − loss). Manifests are made 100 generations ahead of it, and sent ahead to the first hops. The first 8 share a signature, and then each 32. Parity that is awaited goes by 8. | [manifests], [segments](segments.md) |
| P6 | The producer sends each generation once, to its first hop. Other requests queue behind by 100 if nobody has been sent the generation, and else by 200 + 300 for each reliable holder. An unreliable asker adds up to 900. *Reliability* is `60 / (60 + penalty)`, and 0 for a failing first hop. While a first hop relays (P7), the other neighbours are told rank 1 of each of its generations, until that is stuck, has got on as long ago, or has had a second copy. Not so in their tail, or after the deadline. | withholders; [trust], [small-rules], [blame] |
| P7 | A first hop is *failing* while it is out (R3), or while 2 more of its generations are stuck than have got on and it is not the only neighbour. One is *stuck* if no other neighbour has it after the median `rtt` + its own + the longer of 80 ms and twice the *usual wait*, or, among 100 members or more, when a second copy goes. It is *passed on* if another neighbour has it before any second copy, and lacks over an eighth of the block. A first hop *relays* if it has passed some on and skipped at most 1; then only 4 usual waits count. The usual wait is the mean time to get on, less `rtt`, at the median first hop that has passed some on. A claim to a generation that was never sent counts for nothing. | [reserve], [weak-evidence], [blame] |
| P8 | The generations of a first hop that is out are pushed to a sound one, and climb from there (T3). From 48 generations before the end, the producer also releases parity to make up for failing first hops: up to a third of the block, and 64 in all. | `on-time` after a crash; [reserve], [penalties] |
| P9 | One of the 8 newest own blocks is *stranded* if two thirds of the neighbours lack it, and it is no longer live or older than every link. Not so once it has been sent again or each generation has reached some neighbour, while any link of that time lasts. The producer answers no feedback on it, except from those who ask by hash, and sends it live again when P2 allows, in turns with new blocks. | `catch-up`, `recovers`; [outages], [overload] |

## S. Sending

| | Rule | Serves |
|---|---|---|
| S1 | A node repeats a live header to each peer until it gets feedback. It gives the age only for the first 2 s, and believes at most 200 ms of age and 200 ms of delay. | [starvation] |
| S2 | A block has 12 *peers* for as long as it is listed: parents first, then the oldest links. Only a peer whose link died (N1, N11), that is cut off or that exchanged nothing frees its place, and a newcomer takes that of a holder that exchanged nothing. Once the block is no longer live, the limit is waived on links that are 1 s old. That is for a node that has had no peers for the block and was away or wants it by hash, or that has been stuck for 1 s. A forged block must be wanted by hash. | 12 peers; [twelve-peers] |
| S3 | Pieces go unasked, to a subscriber or as they climb (T3, P8), only over a link that is 500 ms older than the block, and never when the block is sent again. A subscriber that has been silent for 700 ms gets none. | 12 peers; [starvation], [unasked-pieces] |
| S4 | For each requested generation, a node keeps the peer's rank up with its own verified rank, counting pieces in flight. It recodes without waiting to decode, but adds redundancy only at full rank. A run that falls short is recoded once all of it is verified. | `clean`; [tuning] |
| S5 | A burst grows while `price × P(the next piece completes it) > P(it is complete)`, at the link's loss + 0.4 %, up to 120 pieces. If the link's last 32 samples of 16 packets or more differ by more than chance, that loss is the mean of the calm ones, until 8 in a row are not calm. The price is `5 + urgency × rtt × subtree size / 6 ms`, with 1 / pace in place of size / 6 ms at the producer, and 1 ms in place of 6 in a small block without parity. Urgency is 1 − slack / 3 repairs, between 0.2 and 1. The *slack* is how much sooner the subtree's end would have the burst than a tree delay after seeding ends. A relay divides the price by 1 + its late timers (R8) / 30 ms, down to 3. The price is 5 in catch-up. | `on-time`, `lean`; [redundancy], [blame] |
| S6 | A manifest goes ahead as one copy. If it is unconfirmed when pieces go, or the peer has some from elsewhere, it gets copies by S5, up to 6. | [manifests] |
| S7 | The uplink serves control frames, each neighbour's in one datagram, then manifests of the live blocks nearest the position, then live pieces, then all else, with the neighbours in turn. Only 4 copies of a manifest go to one peer before pieces. Live blocks go by time of publication + 60 ms a MiB, + 240 ms if one height from the position and 2 s for each further one. For a block under 2 MiB, as many heights count as one as would make 2 MiB. The longest way to a subtree's end goes first by its length, and a producer's own pieces by 380 ms, with each generation 0.1 ms behind the one before. | `isolated`; [position], [small-rules] |
| S8 | A peer's flight of pieces counts as lost once feedback has passed its packet numbers. In the peer's tail it does so after a third of the time left to the deadline, but about 45 ms at least. Not so in a small block, if the peer's line or path has a limit. | bursts of loss; [repair] |
| S9 | A peer is served with catch-up if its first feedback came after the deadline, or if it took 150 datagrams, or 32 manifests, each of 2 generations. After 9 such, it gets 256 generations and then 16 a second. It is never refused, and the counts are forgotten when the uplink's rate is cut by over half. A second copy of a generation that is not live waits 1 s behind other catch-up, if its peer has had generations from elsewhere. | `by-hash`, `fair`; [starvation] |
| S10 | After 500 ms without progress, peers that each hold part of a generation send it unasked, 3 times at most. | `catch-up` when a producer dies in mid-block |

## R. Requesting

| | Rule | Serves |
|---|---|---|
| R1 | A generation is first requested from its stripe's parent. Without one it is pulled as soon as a peer has a higher rank, but from the producer only a tree delay after it left there. A node stops once it has as many generations as the block has sources, but passes on its peers' requests for parity while the block is live. | [spreading], [spares] |
| R2 | Each peer gets feedback 4 times in the time that the last sixth of the block took, between 17 and 200 ms apart, and every 17 ms in the tail. A new request goes at once, 3 times, and news of a burst that fell short twice, unless its generation *can wait*: no peer requests it, and the later generations that the block lacks take over 3 round trips and periods. A node that has enough only answers. Unchanged feedback on a small block goes only every 60 ms, if nothing is requested either way and the link loses under a twelfth, has no outages and has carried other feedback within the period. | `stable`, `isolated`; [feedback] |
| R3 | A peer is *out* after 3.5 periods of feedback in silence, or while it is muted (V9). | [repair] |
| R4 | A generation is *due* its distance after it left the root, as the first peer's report shows but never ahead of the pace. It is not due sooner than `rtt` after a pull, or after half of it came. | [timeouts] |
| R5 | **A request times out a *short time* after its generation is due, or three after while the sender has an excuse, not counting measured delays.** The short time is 17 ms × log 0.01 / log of the link's loss, from 17 to 60 ms. It is 60 while any path has a limit (C1), and on a link with *outages*, which has lost 8 packets in a row in the last 4 s. In an excuse it is at least a third of the seeding time, up to 60, and 60 once the sender reports the generation or half has come. The three are two if peers request the generation from this node, and at most a third of the time left in the tail, before the deadline. In catch-up any sender gets 700 ms, or 180 in the tail. | withholders; bursts of loss; [timeouts] |
| R6 | A sender has an *excuse* until 60 ms after it reports three quarters of the generation, once half has come, and while it states a backlog if it has delivered before. It has none while it is out, or if it reports nothing while this node has 6 generations. | [fewer-mechanisms], [timeouts] |
| R7 | The *measured delays* are R8's, the *wander* (C8), and twice the excess of the sender's `rtt` over its least, up to 150 ms. | `lean`; [timeouts] |
| R8 | Nothing times out while this node's own downlink holds the sender back, except a live block's second copy from its producer (P6). Late timers stop the block's clock, and stretch timeouts by twice as much, up to 3 s. For a sender that has delivered nothing while half of the block has come within its first 2 s, or three quarters at any time, they stretch at most by how far the node is behind its socket. | `stable`; [cpu], [crowding] |
| R9 | The best source has the least `rtt` + backlog + penalty + 2 a pull. Add 20 if it has served nothing, 30 if it is incomplete, 150 for the producer, 300 if it was late with this one, 300 for a holder of a missed block that half of the peers lack, and 64 generations' time over a narrow path. It may have 48 pulls, 12 before it has served one, and then only 1 if it is a suspect. | [fewer-mechanisms], [congestion] |
| R10 | A request moves if the source should be quicker than waiting. After a timeout, waiting counts as `rtt` + the short time (60 ms without an excuse) + twice the time overdue. Waiting for a parent that is a suspect counts as its penalty, at once. For a small block's generation that is on schedule it counts as the time until that is due, less the short time. A burst that ends a few pieces short is so finished by a nearer peer, unless it can wait (R2). That peer, and any source in the tail, must be complete. | [fewer-mechanisms] |
| R11 | If a parent has been silent for 180 ms, or has been late more often than it has served, a source that replaces it gets the rest of the stripe too, when it has served a generation. | [fewer-mechanisms], [timeouts] |
| R12 | The old request stands as a *hedge* from the second timeout, when a small block's request times out and goes to a source of over 30 ms `rtt`, or from 150 ms after seeding should have ended until the deadline. Up to 4 stand, until the generation is half full. A new neighbour becomes one at once, before it has told its ranks, for the generations of a live block's tail that have no sender or one that is out. | bursts of loss; [repair] |
| R13 | No more is pulled while as many pulls and hedges are open as the block lacks generations, and 8 more, counting senders that have delivered more often than not. That limit lapses once no generation has been completed for 120 ms. Pulls are paced at 90 % of the downlink, and those of catch-up count 15 % extra. | `lean`, `polite`; [fewer-mechanisms], [lacking] |
| R14 | All blocks that are not live share one *window* for each sender, in their order (K5): 16 pulls, and what the sender delivers in 2 `rtt` + 200 ms. A pull counts for 1.5 s. | `catch-up`, `by-hash` |
| R15 | While a downlink of under 100 Mbit/s is full and needs over 1.5 s for the live blocks, sought blocks go first and then those that lack least, also in the order of pulls. The others wait while 500 ms of work is ahead of them, and a live one while any older one is. | `stable` |

## V. Verifying and scoring

| | Rule | Serves |
|---|---|---|
| V1 | A piece counts towards the rank on arrival, but is recoded or decoded only once verified. Once a generation has failed to decode, only rows of at most 6 bits count. A block is stored only if it matches its signed hash. | `clean`, `right-bytes` |
| V2 | A batch has at most 20 pieces of a sender, who is in one batch at a time, and 2 batches run at once. Senders that are due lead in turn, and so do the blocks of each. Pieces wait for up to 25 ms, or until a sender has 80. If a peer wants them, or the block is in its tail, they wait only for the end of their run. Before the tail, fewer than 20 also wait for the next tick. A neighbour is sent no pieces while one of its own has waited over 50 ms for its verdict, or may be waiting in a socket that is so far behind. | `cut-off`; [arena], [cpu], [fewer-mechanisms], [crowding] |
| V3 | A piece is verified only against the manifest that it names, even after its link or transfer has ended. It waits 1 s for that manifest, or for the header. | `fair`; [strays] |
| V4 | One bad piece, or one false signature in a query or offer, cuts its sender off until the operator lifts that. Nothing else does. | `cut-off`, `fair`; [weak-evidence] |
| V5 | After a piece, the socket is left alone for 2 ms, or less among the last 20 generations, unless the uplink could send. | CPU; [cpu] |
| V6 | A peer's *penalty* is its *debt* (V7, V8) and its *abuse* (V9). No peer is scored for a block that is disputed, spoilt by its producer, or over half a horizon from the position. | `fair`; [trust] |
| V7 | A *strike* sets the debt to 400. That halves every 16 s for each strike so far, up to 64 s. At most half of the neighbours have a debt count as 100 or more, first those that never served. While 1 to so many owe that much, a neighbour that has never served counts as just under 100. No debt ends a link. | `recovers`; [ledger] |
| V8 | A relay gets a strike for one requested source generation that it reports with its manifest and does not send, while for a short time (R5, R7) it sends no piece, states no backlog, and its link has no outages. A first hop gets one if most of its generations, and 2, were stuck (P7) and it passed on under an eighth. Any other timeout is *lateness*, unless this relay's own timers were over 60 ms late in that block. A *round* has at least 6 generations and 200 ms, and lasts until the neighbour is heard. Its late share, up to a half, moves the neighbour's mean a quarter of the way. It is a strike if both exceed the median neighbour's mean by a quarter. | withholders; [ledger], [blame] |
| V9 | Abuse is judged 1.25 s after a live block became known, and a block without any takes 30 % off. Never answering a header adds 300, at most once in 1.5 s. Taking 70 % of a block from this node, or 15 % more than the peer admits to having, adds 200. Neither counts if the link *lagged* during the block: beyond its least round trip, of at most 400 ms, its newest echo was 500 ms old or its queues 150 ms long. Any share is allowed where stakes differ and the block takes the uplink under 150 ms. Over 16 malformed frames and one a second, or 8,000 useless ones beyond the useful and 200 a second, set it to 600. So many malformed ones also *mute* the peer: its headers and manifests go unread for 16 s. | gluttons, flooders; [fewer-mechanisms] |
| V10 | At a penalty of 100 a peer is a *suspect*, which leaves all trees and whose reports are doubted. At an abuse of 600 it is *shunned*, if anyone could replace it, and returns with 300. Conduct in blocks shuns at most 2 in 1.5 s. Below 10 links, no member that has ceased to answer replaces one that does. Shunning lasts 180 s, or 2 s if the peer was silent, and doubles up to 5 times if the peer soon offends again. | [eclipse] |

## K. Keeping and catching up

| | Rule | Serves |
|---|---|---|
| K1 | A node lists its newest 224 heights to each neighbour every second, and within 300 ms of a change. If it has more, it also sends them all as a *backlist*, 280 every 100 ms, with 1 s between rounds. Only a signed header makes a height exist. At each review a node asks each neighbour for 16 of those that it lacks, at random: the newest, and those around its host's position, however old. The first header for a height that the roster admits as it enters stands, and a second is kept as evidence. One for the same bytes replaces it after a failed attempt, or after two if it is another producer's. The first one for other bytes gives `disputed`. Its block is delivered too, but only if the host asks for it by hash (H1). | `once`; [window] |
| K2 | A node is *synced* once 3 neighbours list no header that it lacks, and hold no block of the chain beyond its horizon. Those that are unsynced themselves count after 2 s. Others get up to 3 s to back their lists. After 5 s with no neighbour it must sync again, with one, unless it is the only producer. | one block a height |
| K3 | A header waits if it is over 16 heights beyond the position, which is the highest entered height (K10). Blocks at heights that are not entered share 128 places, and 64 more if early, besides each producer's share of 320. At most 64 are early, besides one of each producer. Those below the position are let in from the newest down. Entered ones above the host's position have 192, and then the node is not ready. A header that is let in more than 1.5 s after its publication is not live. | `isolated`; [position] |
| K4 | A node keeps the newest 128 entered blocks that the roster owns, up to its host's position if it has a host. Those that are not entered count too, but for those of the producers with a third of the stake that have most, in each run of heights with the same producers. Up to 32 more stay while this node or a neighbour is still to get them, or for 2 s. With one producer only 30 stay for those 2 s, and none if `retain_blocks` is under 64. A height that leaves undelivered is a final `gap`. | the watermark; [watermark] |
| K5 | Catch-up fetches up to 12 blocks or 64 MiB at once, besides live ones, and as many again that most neighbours offer. A block of under 4 generations counts in part, and 24 may be open for one that is about to be pruned. It fetches without parity, from whoever lists them. If half as many neighbours lack a block as hold it, the node exchanges it with those too. They divide its generations by their ids, and each takes its own parts of all open blocks from the holders before any other part. It does not wait to be synced, so its order holds only among the headers that have come (K1). The producer with the fewest failures goes first. Then come those that are 24 or more beyond the window (K4), or at all beyond it if the downlink is under 4 times as fast as the chain, or 3 s and at most 64 blocks from being pruned, then the newest 64 entered ones from the position down, those above it, those between that are not entered, and the rest from the oldest up. | `catch-up` |
| K6 | Catch-up withdraws its requests for a block that is wanted by hash, or for a live one under 1.5 s old that lacks over a fifth. It does so for at most 3 s on end, and three quarters of the time. A block that was live here and has waited 1.5 s for cores (R8) never gives way, nor do the first others that lack 8 generations or fewer together. Nor does one that is about to be pruned, at a starved node on a chain of over a block a second, while live ones take under 1 s. [A starved node](starved-catch-up.md) pulls about 64 generations at once, and leaves 3 ms between background bursts. | `on-time`, `catch-up`; [repair] |
| K7 | An attempt ends after 4 s without progress, not counting its wait for a window (R14), or 30 s if part is here and a peer has the rest. The next follows after 250 ms, doubling to 16 s, or at once on a new offer. One that takes 10 times as long as 64 MiB should, and at least 8 s, gives way to another producer's block. | `catch-up`, `stable`; [slow-nodes] |
| K8 | A node is *ready* when it is synced, is up to date as of under 5 s ago (K12), and has the newest 64 blocks on offer. One that has failed twice, or is overdue (K7), counts only if most neighbours offer it and it has no rival. Among several producers so does any, while a quorum of settled members agree. It is not ready while most neighbours hold a block whose header it has not seen, or that is beyond its horizon and within their position. | `catch-up` |
| K9 | Memory holds 48 blocks and 160 MiB, besides up to 192 that the disk is storing. A block counts as a quarter for each 8 generations, up to a whole, and a producer's only block as a quarter. The producer with the most makes room, stored blocks first. In place of an unfinished block goes the stored one that is longest unused, while stored ones are a third in number and bytes. Blocks that are there only by hash count as one producer's, and go first beyond 80 MiB. A stored block leaves when it is 1.5 s unused, and no longer live or one of over 48. The disk is read for 4 blocks at once, besides one for each neighbour that has none, and 8 a second for a neighbour. | `isolated`; [starvation] |
| K10 | A height is *entered* once the host, the clock or enough keepers name it. A host's rise of over 64 names only its end, and so does a lower position. Enough is at least 2, and over a third of the stake, of those whose terms cover the height, or over half of 127 seats that are drawn by stake. Where the roster trusts the producers, every height is entered until the host speaks, and so is a term that one has to itself, once the chain is within the horizon of it. | the watermark; [position] |
| K11 | A keeper signs its host's newest 128 spans when they change, at most every 100 ms, or every 10 ms for each keeper. It waits 4 times as long while it has risen by under a quarter of the horizon. It sends the bulletin to its neighbours, and every node asks one neighbour for newer ones each 100 ms; one that trusts the producers does so only once it has been asked itself. A neighbour gets 12 answers and 128 checks a second. | `catch-up`, `lean`; [position] |
| K12 | Every 2 s, after a freeze of 1 s, and before it denies a height, a node polls the witnesses. Where those are drawn, a node that is none of them polls a secret lot of 64 seats and 10 of the witnesses' seats instead, and all witnesses every 30 s and at most every 1.5 s for denials. It asks again after 6 ms for each poll sent, and at least 45 ms, until over half of the weight, or five eighths of the lot and 4 of the 7 with none out of office, list none of the newest 64 blocks that it lacks. It is then *up to date* as of the time of asking. After 1.5 s of polls or messages to a member with no reply and no pause of over 0.5 s, each also goes through the next neighbour, which forwards 128 a second to its own neighbours. A hidden member or a follower polls its pins, through at most 8 of them. A denial waits up to 3 s. | no false "ready" or 404; [readiness.md](../docs/guarantees.md#ready-and-404) |
| K13 | A height is *stuck* if it is disputed, has failed its hash or two attempts, is overdue (K7), or has no offer 1 s after its header. If the answers that list stuck heights keep a quorum from agreeing (K12), the node asks for the names there, and seeks up to 16 blocks by hash, behind its host's. It goes by over half at once, and by the most named after 0.8 s if over half have answered. It tries again after 125 ms, doubling to 8 s. | no false "ready"; [inquiries] |
| K14 | A node calls the roll of the witnesses while it has no epoch, is not yet in office, has a say in a pending change, is a hidden producer, or for 2 s after a sign of another epoch. The period is half the time since its own last change, up to 1 s. It acts on posts of under 3 s. A witness that misses 2 requests is called every 200 ms, and after 10 it is *absent*. A node that has moved on, and has seen most of its predecessors still in office for 1 s, polls those. A new witness asks each member for up to 36 pages of names at once, and 44 a second. It closes up to 256 heights above its newest block on the word of under a third, but only after 45 s. | [witnesses.md](../docs/guarantees.md#confirmed-blocks) |

## H. By hash

| | Rule | Serves |
|---|---|---|
| H1 | A node looks in its store, and then asks its neighbours every 100 ms. From 200 ms its query is signed and flooded. Queries pause only while a live block or verified generations are on course, and the last piece is under 200 ms old. It gives up after 5 s. It says *not found* only if it was ready throughout, was never paused for 1 s or without word from all neighbours, half of the members among them passed its query on for the second time at least 2 s before, and nothing was offered. | `by-hash`; [by-hash] |
| H2 | A member may flood 16 queries at once and then 4 a second. It keeps to that itself, and pays again every 1.5 s: the second time while it has two left, and then while it has over half. A query that is 5 s old by its signer's clock goes nowhere. | [weak-evidence] |
| H3 | Offers return along the query's path, for up to 16 hops. The asker pulls from all holders, or else from the nearest offer, with headers that the roster admits first, and from every neighbour that wants the block for its own host. Each member begins at another generation. Every 800 ms that it is behind a schedule of 800 ms + 2 s, the asker adds one more offer, or all if nothing is coming (after 450 ms if it has only silent holders), unless the block waits (R14) behind others that are streaming. For its first second it gives way to live blocks. | `by-hash`; [by-hash] |
| H4 | A relay pulls only while it is pulled from, with 600 ms of grace, until the block has got no farther for 6 s. It does so for 1 block of each neighbour, or 2 while it relays fewer than 8, and keeps them only in memory. It opens 16 transfers a second for each pair of asker and offerer, and closes an unfinished one 1.5 s after the last request. Of the transfers under headers that are no longer offered, a search keeps the most complete. A neighbour has 256 manifests of blocks that are not listed checked at once, then 200 a second, besides those that pieces pay for. | a query moves no block; [by-hash] |
| H5 | The host's searches take turns, for 32 MiB at once, each counted as 2 MiB at least. After 250 ms a search counts only if it has an offer, and after 1 s only while some sought block is streaming too. Each that has had no offer by then lets one more ask, and the newest ask first. One that is asked for again keeps its place, unless it had its turn and nothing came. | `by-hash` |

## C. Rates

[Congestion control](congestion-rules.md) explains these.

| | Rule | Serves |
|---|---|---|
| C1 | A sender limits its uplink. A receiver limits its downlink and each path, by grants in proportion to what it requests, and at least an equal share each, or 2 % once the downlink has been full. The uplink starts at 200 Mbit/s, and the grants at 1.5 times its rate. No limit is under 4 Mbit/s. | `polite`; [congestion] |
| C2 | A sample of 50 ms is *congested* if it loses 3 % and 2.5 standard errors more than the idle link, or shows a queue: over 4 ms on the uplink, and 20 on the downlink or a path, or 15 and 4 once those are limited. Four times the node's own timer lateness is excused. A node is *starved* while over 4 of its timers were 10 ms late, counted with a half-life of 2 s. Lateness of over 200 ms is a pause and excuses nothing, but at a starved node it counts as 200 ms. | `on-time` at 30 % loss; [limits] |
| C3 | A clean sample that fills a limit raises it by 1.6 %, then 6, 25 and 50 %, but no grant rises through a queue of 4 ms, and a path, or an uplink that has just met its bottleneck, starts each block with a small step. Congestion that lasts 250 ms cuts it to the best throughput of that time. With no queue, a load of under half the limit and under 50 Mbit/s cuts no lower than 200 Mbit/s on the downlink, or 25 elsewhere. Drops with a queue need only 2 samples, as does an uplink queue that grows fast under a light load. A path needs 1 if that queue is over 20 ms, and just a queue once it is limited. Packets in flight at a cut raise the uplink to what they carry, if that is over 15 % more. Where a load that does not fill the limit meets a queue of over 30 ms, or the idle delay is over 8 ms, only drops cut a line below 200 Mbit/s, or a path below 25. An uplink that drops half of over 400 Mbit/s needs 2 samples, which cut no lower than 200. Drops under a load that does not fill the limit cut the uplink to its best throughput of 3 s or 200, whichever is more; with no queue they leave a downlink whichever is less. A queue under 12 ms with no drops does not cut the uplink. Where the idle delay is over 2 ms, all of a congested step's queue counts against it on a fast uplink. | `polite`, `recovers`; [limits] |
| C4 | If a clearly lower rate, near what got through, loses the same share as two faster samples, the cuts of the last 3 s are undone as far as that loss explains them, and that loss is excused for 16 s. Never if under 30 % of the packets survive it, or 60 % on a path. A clean sample within 250 ms of two that carried under half of as high a load undoes a line's cuts. A path's cut is also undone if the sender's uplink or this downlink proves congested. | `on-time` when loss changes; [limits] |
| C5 | A downlink or path limit that no queue or drops have confirmed for 3 s returns to the fastest recent arrivals or 200 Mbit/s, and then rises by 15 % every 3 s. A short queue confirms the downlink's limit from half its load. A path returns to 25, but no more than trebles at a time. | `recovers`; [limits] |
| C6 | Trains of padding test the uplink. They double from 1.25 s after the first link until one meets a queue or loses a fifth. Later ones need blocks to have passed since the last: half a second after a deep cut, every 3 s below 174 Mbit/s unless blocks confirm the rate, and otherwise for each 512 MiB sent or received. A busy node sends one only after a deep cut or below 87 Mbit/s, and a starved one (C2) only below 87 Mbit/s. A slow rate is tried at 200 Mbit/s if no queue confirms it. After a silence it starts with a step of 25 %. Loss that links claimed at 200 Mbit/s does not hold back the first search. | `recovers`; [limits] |
| C7 | A limit of the whole node moves only on the word of over a third of its links. Redundancy covers a bottleneck's drops only beside a rival (C9). A node offers to relay at a quarter of its rate while its uplink's is a guess, or its downlink has under 67 Mbit/s. A gap is a loss only after the longest recent reordering, up to 30 ms. | liars; `polite` |
| C8 | The *wander* is 6 times the excess over 10 ms of the median idle link's queue, in the direction with less, up to 250 ms. It does not rise while the node is starved (C2). If there is any, trains last 250 ms, and above 174 Mbit/s the uplink's step stays at its least. Timeouts and tries in the tail wait that much longer. In S5 it comes off the `rtt`, down to the least, and twice over adds to the slack. In R10 half of it comes off a repair's time. | `lean`, `polite` |
| C9 | A line has a *rival* for 6 s after five in six idle links had a queue in that direction only, or after a queue's throughput swung threefold. An uplink whose queue of over 12 ms drops 94 % of over 400 Mbit/s has one for that queue's first second. A queue that stands for 3 s ends it. No cut then goes below twice the best throughput of 3 s. Until 500 ms of samples pass without heavy drops, the uplink sends packets singly and counts no waste, and a limit that passes under 44 % doubles, up to 800 Mbit/s. | `on-time`; [shares] |

[arena]: arena.md
[blame]: blame.md
[by-hash]: by-hash.md
[congestion]: congestion.md
[cpu]: cpu.md
[crowding]: crowding.md
[distances]: distances.md
[eclipse]: eclipse.md
[feedback]: feedback.md
[fewer-mechanisms]: fewer-mechanisms.md
[inquiries]: inquiries.md
[lacking]: lacking.md
[ledger]: ledger.md
[limits]: limits.md
[manifests]: manifests.md
[matching]: matching.md
[neighbours]: neighbours.md
[outages]: outages.md
[overload]: overload.md
[penalties]: penalties.md
[pins]: pins.md
[position]: position.md
[producer-links]: producer-links.md
[producer-window]: producer-window.md
[receipts]: receipts.md
[redundancy]: redundancy.md
[repair]: repair.md
[reserve]: reserve.md
[rotation]: rotation.md
[shares]: shares.md
[slow-nodes]: slow-nodes.md
[small-blocks]: small-blocks.md
[small-rules]: small-rules.md
[spares]: spares.md
[spreading]: spreading.md
[stake-overlay]: stake-overlay.md
[starvation]: starvation.md
[strays]: strays.md
[survey]: survey.md
[timeouts]: timeouts.md
[transport]: transport.md
[trust]: trust.md
[tuning]: tuning.md
[twelve-peers]: twelve-peers.md
[unasked-pieces]: unasked-pieces.md
[watermark]: watermark.md
[weak-evidence]: weak-evidence.md
[window]: window.md
