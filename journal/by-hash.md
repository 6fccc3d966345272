# Blocks by hash

> **Partly superseded:** the way in which rivals are kept (see [one table of blocks](table.md)).

**A node takes one block for each height unasked, and fetches any other by its hash.** A signed query is flooded, and the block comes back along the query's
path.

**The problem.** A node took the first header of a height for the block. In `scenarios/attacks/split.toml` one producer left 62 and 38 of
100 nodes with different blocks, for good and without a word to their clients. Under Commonware's simplex the same thing halted a chain of four with one fault.
Which block counts is the consensus's decision, and every engine names it by a hash.

## What was chosen

**The window still has one block a height.** That is the block taken unasked, and all that trees, inventories and catch-up know of.
Any other is a *rival*: a second transfer at the height, which exists only while somebody asks for it. So a producer that signs a thousand
blocks costs a node nothing more than before, and a run without requests takes the path that it took.

Keying the window by height and author was the alternative, for several rounds or authors at one height. Heights are the application's numbers,
so both fit into the height, and the position needs one order anyway.

**The mesh keeps no list of rivals.** A node asks its store by name, with the same event that reads a block for a neighbour. That one path serves
rivals, blocks below the window and a host's own archive.

**Tags have 16 bytes.** Four were enough to notice a dispute, but a test found two headers with one tag in a fraction of a second, and now the tag says which
transfer a frame is for. A tag keyed by the link would have stayed short, at the cost of a hash for each frame. Pieces have no room for a tag.
Their binding already names a manifest, so a piece goes to the transfer whose manifest it fits.

**A query is flooded, and the block comes back along its path.** A node has 12 neighbours, and after an equivocation whole regions hold the same block.

| Option | Why not |
|---|---|
| Ask neighbours only | In `split.toml` some nodes have none with the other block. |
| Flood the query, and dial whoever answers | It takes a neighbour's slot or a second kind of link, and any liar could draw every asker to itself. |
| Send every rival to everyone | A producer could double the mesh's load at will, and the third block would still be out of reach. |

These were weighed and not built.

**Floods are signed.** With a budget for each link alone, an attacker's queries spend the budgets of the honest links that pass them on. With the asker's
signature, each member spends its own: 4 names a second. A query moves no block. A node pulls for a neighbour only while that neighbour's feedback keeps coming,
from at most two that lack the block, and for at most two blocks of one neighbour.

**Progress is not trusted.** A hostile holder can trickle. So the asker adds a path whenever the transfer is behind a line that would finish it in 2.8 s.
A relay adds one only if nothing moves at all.

## What it measured

Simulated, `split.toml`: 100 nodes, 30 % loss, 300 Mbit/s, one seed each. Every client asks for both blocks of each disputed height, while honest blocks go on.

| Block | Requests | Slowest | Honest blocks' p99 |
|---|--:|--:|--:|
| 1.4 MB | 594 | 788 ms | 376 ms |
| 8 MiB | 396 | 1,641 ms | 836 ms |

At 8 MiB one downlink dropped 10.8 % of what was sent to it, which breaks `polite`: a block that is asked for does not give way to a live one.

The hardest case is one holder, far away. For that the simulator was patched so that all but the producer ignore every header, and one of 300 nodes asks for
each 8 MiB block at 30 % loss. Ten requests or more in each row, one seed:

| A second path after | Requests | Took, s | Nodes that fetched, for each |
|---|---|---|--:|
| 400 ms, at every relay too | 7 s apart | 1.1 to 2.7 | 15.6 |
| the same | 2 s apart | 1.4 to 4.9, and 6 of 14 failed | |
| 800 ms, at the asker | 7 s apart | 1.1 to 2.5 | 5.3 |
| the same | 2 s apart | 1.3 to 3.0 | 5.5 |

Every path ends at the holder's uplink, so haste made it slower. Lifting the limit on generations in flight gave 1.2 to 3.1 s, and was dropped.
This case has no margin left, and was measured before rates were.

## What went wrong

- A node that had relayed a rival, and was then asked for it by its own client, answered from memory and recorded no delivery. All promises held, since
  the client had its bytes. Counting the deliveries showed 173 of 198.
- Only the nodes on the border between two blocks saw both headers. Each now sends both to its neighbours once, and all 99 were told.

## Left open

- A flooded query carries no time, so a hostile node can replay a member's old ones to spend its budget. Its neighbours still answer it.
- Inventories list heights and not hashes. Two sides of a partition that each had a block for a height see no dispute until somebody asks by hash.

## Giving way

A block that was sought by hash shared the downlink with live ones, and with catch-up. Now catch-up gives way to it, and it gives way to live blocks
for its first second. Simulated at 8 MiB, four seeds each and two with pesterers, in ms:

| Gives way for | `hostile-producer`: honest p99 | `split`: honest p99 | Slowest request in those | Slowest among 10 % `pesterer`s |
|---|---|---|--:|--:|
| never | 827 to 930 | 790 to 863 | 2,088 | 2,881 |
| **1 s** | 629 to 731 | 631 to 687 | 2,142 | 2,785 |
| as long as any is arriving | 645 to 719 | 631 to 683 | 2,852 | 4,283 |

At three nodes that were catching up on 30 blocks, the slowest request of each of three runs went from 2.0, 2.1 and 2.4 s to 1.8, 1.6 and 2.3.
The slow ones that we traced had a single far holder, or waited in a holder's queue, where a sought block is no better than catch-up.
A node that returns to 17 disputes and asks for all 34 blocks at once cannot have them in 3 s, and the checker calls that broken.

**No fair queue between producers.** The uplink serves the block nearest to the position first. With 15 of 45 producers publishing 16 MiB each as an
honest block begins, its p99 was 1,116 ms (`crowders.toml`), against 639 without them. With every other turn published just too late it was 869. A fair
queue would give the honest block a sixteenth of the uplink in the first case, so none was built.

## The holder gives way too

**A peer whose first feedback on a block comes after that block's deadline is served after all live traffic.** Giving way at the asker was not enough.

The test of giving way passed on its seed, and went over its limit of 760 ms on five of the next eight. Our first guess was the asker's downlink,
but some of the late nodes had asked for nothing. A trace of one relay's queues showed why. A block is live for 4 s, clients ask after 1.5 s, and the uplink
serves the earliest deadline first. So the holder took the whole 8 MiB of the rival for more pressing than the honest block that followed it.
In seed 3 the last pieces for eight children stood still for 400 ms, while the relay's uplink served four askers.

Simulated, `hostile-producer.toml` with 24 nodes and 8 blocks, seeds 1 to 24:

| | Mean of the honest p99, ms | Highest | Seeds over 760 | Slowest request |
|---|--:|--:|--:|--:|
| Nobody asks | 658 | 763 | 1 |  |
| Before | 745 | 903 | 10 | 2,611 |
| The asker waits for all of the live block, not four fifths | 681 | 931 | 2 | 2,763 |
| **The holder serves latecomers last** | 665 | 763 | 1 | 2,453 |
| Both | 663 | 763 | 1 | 2,577 |

Seed 17 is over the limit in every row, with the same 763 ms when nobody asks at all.

The asker's wait only hides the cause: a near node that has finished still outranks a far one that has not.
We did not demote every block that is past its deadline, because under overload all are, and the oldest would then starve.

## A query has no hop count

**A flooded query ends by going stale, and a node always floods a query of its own.** A review of the search found three ways for one hostile neighbour to
stop a flood, each shown by a scripted test. All rested on the count of hops, which nobody signed.

| The neighbour sends | What happened |
|---|---|
| Its own query for the same block, with 15 hops, within the asker's first 200 ms | The asker repeated that query in place of its own, and none of its neighbours passed it on. A block two hops away was not found. |
| A copy of the asker's query with 15 hops, ahead of the true one | The true one counted as a duplicate for 1.5 s. |
| Copies with 16 hops | Each was charged to the signer and none was remembered, so 16 copies used up its budget. |

Taking a copy with fewer hops as news would have charged an honest asker again for each shorter path. Since queries are dated, the count did nothing else
that was needed: a duplicate is ignored for 1.5 s, and the query is stale after 5 s.

## Askers share

**A node pulls from every neighbour that wants the same block, and each member begins at a generation of its own.** The slowest request is a tenth faster.

The test of giving way broke `by-hash` on seed 4, with 3.1 s. Twenty nodes asked for a rival that only its producer had. An asker pulled from holders or along one path,
so askers that were neighbours ignored each other, and a slow one held up all behind it. Two observers took 84 % and 76 % of their pieces from one asker that itself needed 3.7 s.
Their pause of 600 ms began as the hostile producer published its next block, to which sought blocks give way.

Simulated, `hostile-producer.toml` with 24 nodes and 8 blocks, seeds 1 to 40, in ms:

| | Slowest request: mean | Highest | Honest p99: mean | Highest |
|---|--:|--:|--:|--:|
| Before | 1,971 | 3,099 | 670 | 780 |
| Pull from the askers that have made an offer | 1,892 | 2,452 | 668 | 743 |
| Pull from all askers | 1,891 | 2,269 | 662 | 744 |
| **All askers, and each begins elsewhere** | 1,790 | 2,424 | 666 | 740 |
| Before, after other changes to feedback and queries | 2,102 | 2,949 | 663 | 717 |
| **As chosen, after those changes** | 1,915 | 2,625 | 668 | 752 |

Sharing alone does half as much, presumably because askers that all begin at generation 0 lack the same ones. Nobody new is made to fetch:
a neighbour that only passes a query on is not pulled from, unless it is on the path.

A request that meets no live block takes 0.35 to 0.5 s. Those that still take over a second overlap a live block, and give way to it at the asker and at the holder.

## The last generations do not wait for a busy holder

**A block that is not live allows a sender 180 ms for its last 8 generations, where it allowed 700.**

Seed 2 of the regression suite's `hostile-producer` broke `by-hash`, with 3,030 ms. Node 10 lacked a single generation from 1.4 s on. It had asked one holder,
which put live traffic first. After 700 ms it asked a second, which did the same. The long patience is there so that catch-up is not sent twice while a sender
reads its disk. In the tail little can be sent twice, and the whole block waits.

Simulated, 24 nodes, seeds 1 to 24, the slowest request of each run in ms:

| | Mean | Highest |
|---|--:|--:|
| Before the table of blocks | 2,060 | 2,799 |
| With the table and the later changes, `ac2dcb1` | 2,154 | 3,030 |
| **As chosen** | 2,005 | 2,410 |

Which of the later changes cost the 90 ms was not traced. The seed stays in the suite.

A block of 8 generations or fewer is all tail, so its catch-up might be sent twice. With 6 of 20 nodes away for 80 blocks of 200 kB, at 20 % loss and on three seeds,
the bytes received did not change, and catch-up was up to 0.6 s quicker.

## Holders that wait for each other

**A copy from the host's store now replaces a pull for an asker (`c1d3d05`). Fetching old blocks from holders whose memory is full is still slow.**

The example chain's sync from genesis stalled once in CI, for 90 s. Some 80 more runs gave one like it, in which a block that three validators had stored
was not found three times. Starting the new node 4 to 10 s later showed the steps in most runs. The chain makes 35 to 60 blocks a second, so each holder has all 48 places in memory taken.

1. A holder reads the block and offers it. The next live block evicts it, because it is the farthest from the position and is kept for the peer that keeps the most.
2. The asker has some generations, so it counts as on course, and sends no query for up to 2.8 s. But only a query makes a holder read the block again.
3. A holder that has evicted the block takes another's offer, and opens a pull. When its own store answered, that copy was dropped, since a transfer was open.

Step 3 is cured. With the late start, two of three runs had a block not found before, and none of five shorter runs after. That the stall in CI had this cause is inferred: it left no log.
Steps 1 and 2 were [cured later](bugs/c15-sync-by-hash-never-catches-up.md).
