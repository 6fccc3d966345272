# The window

A node keeps a bounded number of blocks, and must never deliver a height twice, so it has to refuse heights that
it has let go. At first one floor did that for all producers. The lab's `runaway` signs headers for its own future
turns, 100 a second. In under two seconds they were the 128 highest, the floor had passed the honest producer's next
height, and no honest block was delivered again.

There are two questions in this: which heights are still open, and which block leaves when the window is full.

## Which heights are open

A block that leaves now closes the lower heights of its own producer only. That is sound when the roster deals each
height to one producer, since nobody else can sign those. When it does not, all producers share one floor as before:
with a floor each, a second producer could get a pruned height delivered again. The same happens if a new roster
deals old heights to someone else, so a floor whose height has changed hands becomes everyone's.

The floors cost one log record for each producer: 1.5 MB for 3,000.

## Which block leaves

These were argued through, and only the last was built.

| Rule | What is wrong with it |
|---|---|
| 128 for each producer | A disk without bound when thousands rotate. |
| The oldest to arrive | The runaway's headers arrive 200 times as often. Catch-up brings the newest first. |
| The producer with the most gives way | Producers whose turns are over keep their shares for ever. After ten long turns the one at work has 12 places, and a returning node is owed 64. |
| The same, but old arrivals go first | On an empty disk everything is a new arrival, so any relay could replay old headers to the same effect. |
| The highest 128, and a reserve of 96 below them | Up to 224 blocks, 1.8 GiB at 8 MiB. |

The reserve is filled from the highest height down. A producer gets a place in it while it has fewer than 96 in all, and
fewer than eight for each place still free. So a runaway, which has the 128, gets none. The others get their newest
blocks in order, however long their turns, and one of them alone gets 86. A network with one producer, or without turns,
uses no reserve. The rule looks only at the set of headers, so all nodes keep the same blocks, and none asks for ever
for one that it would drop.

It withstands one hostile producer. A second takes 86 places of the reserve, and two more take the rest. Equal shares
would do better there, and worse against one: among 100 producers with turns of four they keep one block of each, not the
newest 64.

The store used to prune by a rule of its own. Now the mesh tells it, so there is one rule. That costs a record and a
sync for each block, when the next header arrives and not on the way to a delivery. The log keeps twice as many records
to make up for it.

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

A restarted producer does not sign until enough neighbours list nothing that it lacks, and a fast enough runaway could
make that never happen. After 3 s it now overlooks the heights of one other producer.

## Gaps

A gap closes nothing now, but a client should not hear that a block is lost before it is even due. So nothing is reported
above the newest block of the producer that is second furthest among those heard from in the last 15 s. A producer that is
silent for longer looks dead, and its turns are reported; if it comes back, its blocks are delivered.

`GET` used to ask only whether a header was listed, and so said "being fetched" for ever of a block that the same node
had reported as a gap. It now says 410 once the gap is in the log, unless a neighbour that is still believed offers the block.
