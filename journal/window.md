# The window

> **History.** The floors for each producer, the places, the crowd and the credit are superseded by [the position](position.md). Skips, doubts and the timed gap
> are superseded by [the watermark](watermark.md).

**No rule that looks only at headers can tell where a chain is.** This entry has the rules that tried, against producers that sign their future turns.

A node keeps a bounded number of blocks, and must never deliver a height twice, so it has to refuse heights that
it has let go. At first one floor did that for all producers. The lab's `runaway` signs headers for its own future
turns, 100 a second. In under two seconds they were the 128 highest, the floor had passed the honest producer's next
height, and no honest block was delivered again.

There are two questions in this: which heights are still open, and which block leaves when the window is full.

## Which heights are open

A block that leaves now closes the lower heights of its own producer only. That is sound when the roster deals each
height to one producer, since nobody else can sign those. When it does not, all producers share one floor as before:
with a floor each, a second producer could get a pruned height delivered again.

A new roster can deal old heights to someone else. At first a floor whose height had changed hands became everyone's. But if a
runaway had had whole blocks delivered and pruned, that closed every height up to its last, and removing it stopped the network. So
a floor on disk now names a *seat*, not a key: the length of a turn, the number of producers, which turn of the round, and since when.
That means the same under every roster. In the test, a runaway uses the 100 even heights from 20 on and is removed. Of the next 200
heights 192 were refused; now it is those 100. A seat starts anew at each power of two, so one leap to 2^62 closes nothing
below. A block that the roster has disowned closes its own height only, and if it lies above all the rest it is the first to leave.

We considered listing every pruned height, which a runaway can make as long as it likes, and not delivering blocks that are
ahead, which needs a sure knowledge of the present that no node has (see below). An embedder's schedule has no seats, and keeps the old
rule. There the blocks that are still kept are witnesses too, because a floor can stay with its owner by luck while the heights below it do not.

A producer with an empty disk has no floor of its own, and among thousands its last block has long left everyone's
window. So it refuses to sign a height that would have no place in the window.

The floors cost one log record for each seat: 1.5 MB for 3,000. Once there are twice as many as producers, those below
what most producers have had pruned become one shared floor.

## Which block leaves

These were argued through, and only the last two were built.

| Rule | What is wrong with it |
|---|---|
| 128 for each producer | A disk without bound when thousands rotate. |
| The oldest to arrive | The runaway's headers arrive 200 times as often. Catch-up brings the newest first. |
| The producer with the most gives way | Producers whose turns are over keep their shares for ever. After ten long turns the one at work has 12 places, and a returning node is owed 64. |
| The same, but old arrivals go first | On an empty disk everything is a new arrival, so any relay could replay old headers to the same effect. |
| Equal shares | Among 100 producers with turns of four they keep one block of each, not the newest 64. |
| Nothing beyond where most producers are | An empty node sees 128 headers, not most producers, and after an outage the true present is far ahead too. |
| The highest 128, and a reserve of 96 below them | A second runaway takes 86 places of the reserve, and two more take the rest. |
| Each producer's turns in its own newest 128 heights | Many hostile producers with long turns still fill it. |

The reserve was the first answer. But if 3,000 validators all produce, 2 % are 60 runaways. With six among 30 producers,
simulated, 189 owed deliveries never happened.

What a runaway cannot choose is how dense its heights are. Wherever it signs, it has only its own turns in any 128 heights in
a row: one block among 3,000 producers, 64 among two. And the newest 128 honest heights all lie within 128 of their own
producer's newest. So the 224 places (1.8 GiB at 8 MiB) are given out in this order, to no producer more than 128:

1. The highest 64 blocks, and each block within 128 heights of its own producer's newest, from the highest down. The 64 are
   for when most producers are dead, and their last blocks would crowd out the living.
2. The rest of the highest 128.
3. Whatever is least far behind its own producer's newest.

Hostile producers can take the 64, and their turns in 128 heights each. Sixty with turns of one leave 100 places. A returning node
is owed 64, and 30 more are published in its minute. With turns of two they left 40, and with turns of three none: see
[below](#a-crowd-of-producers). A producer is served at first only while it has fewer than eight places for each that
is free, so two with very long turns still leave a few.

This rule needs no clock and no count of producers. It looks only at the set of headers, so an empty node reaches the same
answer as any other, and none asks for ever for a block that it would drop.

The store used to prune by a rule of its own. Now the mesh tells it, so there is one rule. That costs a record and a
sync for each block, when the next header arrives and not on the way to a delivery. The log keeps twice as many records
to make up for it.

## A crowd of producers

No rule that looks only at headers can do better. Sixty producers that sign their next turns look exactly like a later time at
which all the others are dead. We looked for one rule that would replace everything above, and argued these through without building them:

| Rule | What is wrong with it |
|---|---|
| Refuse what is far beyond the other producers | When the honest pause, the limit must lift or a lone survivor could not go on. The runaways then become the present, for good. |
| The present is where most producers' newest blocks are | Hostile producers in every other seat pull that point ahead by all their turns. An empty node has seen fewer honest producers than there are hostile ones. |
| The present may advance only so fast | Once it has been captured, honest blocks no longer move it, and the allowance all goes to the runaways. |
| Keep the last blocks to arrive, one turn of each producer | Delivery never stops, but one burst of sixty turns empties the window. |

What an honest producer does and a runaway does not is wait. So among more than 50 producers, a live block is *in turn* if its producer
has had no other turn since a third of all producers last passed it. The present is the newest such block of the hindmost producer
heard in the last 15 s, and it stays there in a pause. Before any other claim, places go to the 96 blocks up to the present, the next 24,
and the last 24 that came in turn. Those last are what keeps delivery going when the present is wrong, and the next honest block puts it right.

With 60 of 3,000 signing ahead in turns of 2, 3, 4 and 32, at least 94 honest blocks now stay. That is a test of the window alone, with real headers and no network.
Simulated, five runaways among 52 producers, with turns of 8 and a window of 16, left four owed deliveries undone before, and none now.
Four with turns of 80 and the full window broke nothing even before. The new rule replaces no other, and the window is no larger.

Two things had to follow. A starting node may drop honest headers before it has heard where the present is, so those are asked for
again. And a producer refused any height that would have had no place by the old rule, in case it had signed it before it lost its disk. It now also signs if
the height is above all that it knew when it started.

For a while (`7df2237`) it also signed if a quorum of its neighbours held half of the 128 heights below, so that a producer could restart
in the midst of such an attack. We took that out, because it could sign a height twice: hostile producers that own so many of those heights
can sign them late, and when two thirds of all producers are dead the present stops, and blocks a little above it leave while those below
stay. A node cannot tell an old disk from a good one, so **a producer that restarts while a crowd of runaways fills the window refuses to sign**
until they are off the roster. That costs its turns, and never a right answer.

## What the flood costs

With the window mended the honest blocks came, but every false header was still a live block with statuses of its own.
So a producer now has credit for 24 blocks in 4 s, and gets it back for each that comes. Beyond that its headers are only
listed. Simulated, 40 nodes, 30 % loss, one seed, for each honest block:

| | p50 / p99, ms | Received / block size | CPU, ms |
|---|---|---|---|
| One honest producer, no limit | 577 / 631 | 2.50 | 1,090 |
| With it | 564 / 620 | 1.56 | 406 |
| A new honest producer every block, no limit | 660 / 901 | 2.11 | 729 |
| With it | 581 / 670 | 1.50 | 328 |

That credit multiplies with the runaways, and each of their headers also turned every node's routes towards the producers
after it. So a live block is now *early* if more than 16 heights in a row are missing between it and the hindmost producer
at work. Early blocks share one credit, get routes only while half the table is free, and do not say who is next. They
are still delivered, so a wrong guess after many skipped turns costs time, for 15 s at most.

The six runaways among 30, simulated, 32 nodes, 30 % loss, one seed: p50 589 ms and p99 754, with 1.57 times the block received.
A node with an empty disk caught up in 5.6 s. Sixty among 200 producers, over four honest blocks: 599 and 735 ms. Sixty
among 3,000 have been tried on the rule for places alone, not in the simulator.

A restarted producer does not sign until enough neighbours list nothing that it lacks, and a fast enough runaway could
make that never happen. After 3 s it now overlooks the heights of other producers whose headers have already overflowed its window,
and of one more.

## Gaps

A gap closes nothing now, but a client should not hear that a block is lost before it is even due. So nothing is reported
above the newest block of the hindmost producer that was heard from in the last 15 s. So that one cannot hold reports back by
lagging, nobody waits for it once a third of all producers, or the window, are ahead of it. A producer that is
silent for longer looks dead, and its turns are reported; if it comes back, its blocks are delivered.

A hole was reported at the second of two looks 20 s apart, and an offer could hide it for three tries before that: up to 56 s in the audit, against a
limit of 60. A node now looks every second and reports a hole that is 20 s old, counting from before any offer hid it. A test holds that to 40 s.

`GET` used to ask only whether a header was listed, and so said "being fetched" for ever of a block that the same node
had reported as a gap. It now says 410 once the gap is in the log, unless a neighbour that is still believed offers the block.

## Coming back late

An outside review found five ways in which a node or producer that had been away gave a wrong answer or lost blocks. All figures here
are simulated.

**A gap that nobody reported.** When the window passed unlisted heights it believed the next header's `previous`, and said nothing of
the heights above that. A producer that wrote 0 there hid whole windows. Reporting those heights as skipped ends the silence, but is then
a false answer, and reporting them as gaps raises an alarm for every unused height of a chain that packs rounds into its heights. So a
header that is learnt late gets a second witness: the next lower height in the neighbours' inventories, or every lower height if
their windows end there. The highest claim wins, so a liar can turn a skip into a gap, which is the harmless direction. A hostile producer with
a hostile neighbour, which can present the header as live, can still have a gap called a skip.

**Stale turns.** A producer that was frozen for longer than the window signed its old turns the moment it woke. The obvious fix, to sync
again after 5 s without a neighbour, changed nothing by itself: the producer synced in half a second, found a place for the old turn, since
each producer's own newest block has one, and signed. Its next turns then pushed that block out. So a turn is also refused when the
mesh is half a window beyond it. Headers cannot tell that from a runaway, so it takes more than a third of the producers, and at least two.
We considered counting only blocks that were missed, or that exist, but with 64 tiny blocks one producer could then have stopped any other that restarted.

The first version of syncing again was too eager twice over. It went by inventories alone, and a producer with one neighbour at 30 % loss missed
five in a row. And it asked for the whole quorum, which that producer never got. Any live link now counts, and one neighbour's answer will do, since a
node that kept running knows what it has signed.

**A backlog.** Four of the review's 200 mixes still broke, two of them with a single producer, for a cause that nobody had named. After an outage
the client put 30 overdue blocks in 80 ms, and the last 16 pushed the first 14 out of every window before they had spread. The producer now
answers "busy" rather than evict a block of its own that a neighbour still lacks: for 1.5 s, for 10 s if no neighbour has a copy and they have
not moved past it, and for as long as it has no neighbours. The limits are there for neighbours that withhold, or that keep fewer blocks. With that all 200 hold, where 9 broke.
It does not cover two producers whose backlogs push out each other's blocks: waiting for another's block would let a hostile producer hold an honest one up.

**The order of catch-up.** Newest first loses the oldest to pruning: 12 gaps for a node that was away for 118 blocks, among 14 at 20 % loss.
Oldest first would put up to 64 blocks ahead of the 64 that are promised within a minute. Only the edge is urgent, one block every 2 s. So the
four oldest of the window are fetched first and get the downlink first, but only while the newest 64 are on course to arrive in 45 s with those four added.

| Away for 118 blocks of 8 MiB, seed 1 | Gaps before | Now | The newest 64 before, s | Now |
|---|--:|--:|--:|--:|
| 300 Mbit/s, 20 % loss | 12 | 0 | 26.7 | 30.6 |
| 300 Mbit/s, 30 % loss | 15 | 0 | 31.0 | 41.0 |
| 200 Mbit/s, 30 % loss | 19 | 19 | 57.9 | 58.0 |

The last row has no time to spare, and it broke the minute under two earlier versions. One fetched the first four before the downlink had shown its speed. The other
shared the downlink in the order in which fetches had begun, where we suspect that one of the 64 timed out in the queue and then went behind older blocks. That order
also left an expiring block waiting behind up to eleven others.

**Answers meanwhile.** `GET` said "being fetched" until the gap was in the log, which waits 20 s in case the block turns up. But an answer
to one request binds nobody, so it is 410 after 2 s without an offer or a piece. `/readyz` overlooked a block that trickled, lest one hostile producer keep
every node unready. It now does so only if at most half of the neighbours hold the block: a few cannot fake more, and then the trouble is the node's own.

## The block under way at a crash

On many machines, the block that was being sent when its producer was killed arrived 4 to 5.5 s after the restart. In the simulator that
happens only if the outage lasts over 4 s. A producer stores its block once it has committed to all of it, after 150 ms, but needs 400 to send it. Killed in between, it
comes back with an ordinary stored block, and the others have by then dropped their halves. So the block spread by catch-up: each neighbour took a
whole copy from the producer's one uplink, and each further hop began only when the one before had all of it.

Now a producer that has synced, and finds that most neighbours lack its newest block, reads it back and sends it as a live one.

| From the restart, s; 6 s away, three seeds | Median before | Now | Slowest before | Now |
|---|--:|--:|--:|--:|
| 30 nodes | 3.3 to 4.5 | 0.9 to 1.0 | 4.5 to 5.0 | 0.9 to 1.1 |
| 300 nodes, with three overdue blocks behind it | 9.7 to 10.5 | 0.9 to 1.6 | 10.8 to 11.7 | 1.1 to 2.4 |

The overdue blocks share the uplink with it, and come 0.3 to 1.0 s later than they did. An outage of 3.6 to 4 s still costs up to 2 s, since the others then have the block in memory
and do not take it for live a second time.

That showed an older fault. A peer from the first attempt that left early in the second gave up its place among the twelve, since the two had exchanged nothing *yet*.

## Absurd heights

One `PUT` at 2^64 - 1 ended a producer for good, since heights must rise. But so does any height that the chain will not reach, and heights need not be dense: engines pack
rounds into the low bits, and leap by 2^40 at an epoch. No limit separates the two, so the request has to say. A limit learnt from earlier steps would make the same
request succeed on one day and fail on the next. We took a fixed 2^20 above the nearest known height below, which passes 16 bits of rounds or authors, and stops a
time or a hash. A smaller slip still ends a producer, so `status` says when its last block was refused as too old, or when it has no heights left.

## Whose word counts

This replaces parts of [Coming back late](#coming-back-late). Figures are simulated.

**The oldest blocks.** Fetching four expiring blocks first needed a forecast of whether there was time, and at 200 Mbit/s there never was.
The race itself was the mistake. Both ends now keep up to 32 blocks beyond the window while one owes them to the other, which is 64 s.
The newest 64 come first, then the rest from the oldest up, and the forecast and its two constants are gone. A neighbour can pin those 32, and no more.

| 14 nodes, 200 Mbit/s, 30 % loss, 180 blocks of 8 MiB, seed 1 | Gaps before | Now | The newest 64 before, s | Now |
|---|--:|--:|--:|--:|
| Away for 118 blocks | 14 | 0 | 46.0 | 44.9 |
| Away for 125 | 21 | 0 | 46.2 | 46.0 |

**Skips.** The checker excuses a skip that a node could not have known to be false. We took the excuse away, and played those of seeds
2,110,001 to 2,115,000 that have several producers and a window that fills, about 1,250.

| Rule | Runs with a false skip | What is wrong with it |
|---|--:|---|
| Any neighbour's inventory is a witness, as before | 15 | One liar turns true skips into gaps. An audit on real processes saw that at 10 of 13 nodes. |
| The same for every header after any absence (`685462c`) | 0 of those 15, and 1 in the next 5,000 seeds | That, and on a chain with sparse heights every restart raises false alarms. |
| Only signed headers count, and a node that has missed a whole window doubts every skip (`a0c72c7`) | 13 | A producer can sign half a window late, so shorter absences hide blocks too. |
| Only signed headers count, and after missing half a window a node doubts the skips that left it meanwhile | 2 | Kept. |

What is left cannot be mended without gossip about pruned heights: a block's only holders may have pruned it before they meet the node. Gossiping
one number, the highest height that was wrongly skipped, would let a single liar turn every skip in the network into a gap. So the excuse stays.

**The 410.** "Nobody has it" was believed after three failed tries, which is too late for a liar's offer (13 s) and too soon for a node that is
short of CPU. An offer is now worth what backs it. Most neighbours' offers hold for ever, those of a neighbour that has sent a true piece for three tries,
and any other for one. A lone honest holder that sends nothing for 4 s still looks like a liar.
