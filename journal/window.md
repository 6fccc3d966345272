# The window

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
