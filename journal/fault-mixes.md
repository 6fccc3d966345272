# A checker that can fail, and wider fault mixes

> **Partly superseded:** the excuses (see [the checker's excuses](excuses.md)), and skips (see [the watermark](watermark.md)).

**The checker was made to fail on lost blocks, and random mixes of faults then found many bugs.** The aim of 20,000 fresh seeds with no broken promise was
missed: the last round had two.

All figures are simulated.

## The problem

An outside review found runs that lost blocks and still ended in "every promise held":

- Outside the envelope nothing was judged, so a missing delivery was only a warning. A hostile producer could put a run
  there just by publishing.
- The node always reported one bad piece for a cut-off, so the limit of 20 could not be exceeded.
- A skip and a gap were one record, so a block that was called skipped passed.

And the fault mixes had nobody hostile, at most 10 blocks and a window that never filled. The first 430 mixes that had those
broke a promise 18 times.

## What the checker does now

**Missing deliveries.** Outside the envelope the promise is that blocks "arrive wherever the links can carry them". Failing every
run with a missing block would blame the mesh for a 1 Mbit/s line. Asking for each block that a first-come queue would have got
through forbids serving the newest first under overload. So the limit `arrives` compares bytes, for each time that such a
queue is busy: under a light load that is every block, and under overload any choice of as many.

**Skips.** Our first rule was that an existing block must never be called skipped. No node can keep it: to one side of a
partition, a producer on the other side looks just like one that is down. Our second rule excused every block that the
next producer had lacked, and a review showed that to be too wide. Now the block must also have left the window before the node
came within reach of it. The simulator also had to change. It ended a run as
soon as every height was accounted for, so a false skip or a hasty gap ended it before the 60 s in which it could be found out.

**Editions.** Kept seeds are regression tests, so a seed must draw the same for ever. Encoding the edition in the seed's high
digits would have needed no flag, but nobody could have guessed it. `--edition` it is, and a test holds a digest of what each
edition draws. The second has its own list of hostile kinds for the same reason.

## What the mixes found

We played new seeds round after round, each time with the last round's fixes, while the rest of the node was being rebuilt.
[The table at the end](#where-it-stands) has the rounds of 20,000. To find a cause we printed the seed's publish calls and deliveries, the nodes' logs (`--log debug`), and then, with a
temporary patch, every frame to and from the late node.

| Cause | Seeds | What changed |
|---|---|---|
| A producer with a backlog, cut off or just resumed, pushed its own blocks out of every window. | 5014, 5421 | It makes its client wait. See [the window](window.md). |
| A producer with one lossy neighbour took itself for cut off, and then had no quorum. | 518, 5517 | Any live link counts. See the same. |
| A block's last pieces cost a round trip for each loss. | 31090, 120509, 130376, 131536 | See below. |
| A hedge looked only at the best peer, and gave up if that lacked part of the generation. | 124611 | It takes the best that has it all. |
| Skips across a partition were never put right. | 56, 214 | A header that turns up below reported heights turns the skips under it into gaps. |
| A block that had been pruned was passed off as skipped, by a returning producer's `previous` or by the node itself. | 300740, 311190 | The window remembers the highest height that has left. |
| A restart forgot a block that was being fetched below the window's edge, and never reported it. | 143813 | The mark on the disk stays below such a block. |
| A producer lost its disk and signed the same bytes again. Whoever had heard only the first header never got them. | 102418 | After a failed attempt, a node goes by a second header for the same bytes. |
| A liar kept a fetch going, which was given up just after the block had gone live. | 134467 | Going live counts as progress. |
| A producer's only copy was damaged. Its client waited 10 s for copies while the backlog pushed the block out. | 122656, 134960, 135757, 144996 | The call is answered at once, and the client puts the bytes again. |
| A producer waited 10 s for the spread of a block that it had lost, or that had been confirmed long before. | 122656, 301579 | It waits for neither. |
| A producer took a block for spread on the word of its first neighbour, a liar. | 1000643 | It waits for as many holders as it wants copies. |
| A producer pushed a block out while its client still waited for the receipts. | 1015528, 1104160 | The block keeps its place for 1.5 s. |
| A producer that was cut off settled for fewer receipts as its links timed out, down to one from a liar. | 1104179 | It settles only if every neighbour has answered. |
| A node crashed as several blocks began. Every neighbour found it useless, and refused it for a minute. | 1014240 | One that has fallen silent is refused for 2 s. |
| Outages or a trickle kept a request from timing out, or a sender's repeats kept step with an outage. | 1103536, 1106950, 1109493, 1112938, 1117808 | See below. |
| A false `previous` was checked only against the inventories at hand, which were from nodes that were catching up too. | 1119850 | Inventories count for 5 s more. |
| Rounding made a link's loss negative. Its square root was NaN, and the node panicked. | 1315293, 1317689 | The loss is clamped. |
| A producer's neighbours finished, but their last feedback was lost. It saw a backlog, and refused its client. | 1309451 | Silence means that they have finished. |
| Earlier samples at a light load cut a downlink's limit to 9 Mbit/s, just after it had carried 59. | 1117808 | No cut goes below what has just got through. |
| A producer's backlog waited for room, though among several producers every window keeps 32 more blocks for 2 s. | 8889, 1301991 and six more | It counts that slack. |
| A node lost nearly all its neighbours at once, and looked for others only after 1.5 s. | 1016817, 1605131 | See below. |
| A block had been tried in vain with a liar. When its holder came back, everyone was still backing off. | 2102671 | The backoff is from the neighbours that were tried. |
| Most nodes restarted, and listed a runaway's headers until their hosts spoke. A producer refused its turn for good. | 2101166 (edition 4) | It answers 503 until then. |
| A liar that linked late kept a restarted producer from signing for 5 s. | 2112192 | The 3 s for headers run from the first inventory. |
| A peer whose pieces had been of no use did not count among the twelve. | 2141557 | It does. |
| Three blocks found a crashed node deaf at once. After the first it had no link, so it did not count as silent, and was shunned for minutes. | 2150457 | A shunned peer is not shunned again. |

### When most neighbours fall silent

Shorter timeouts would drop every link whenever a node's own line blinks. So if more than half of the neighbours have been silent for 300 ms,
they stop counting towards the degree and the usual search begins. Each keeps its link until a newcomer needs the slot. With all its neighbours
killed, among 60 nodes at 30 % loss, a node had another after 0.35 to 0.9 s in 20 tries. In a run of the target with 100 nodes the rule never fired.

### Leads from a reader

| Lead | Verdict |
|---|---|
| After one unrequested burst, the rest of every later burst was sent even if no longer wanted. | True, and mended. |
| A new link reset the count of a peer's manifests at the workers. | True, and mended. |
| A cancelled block was "being fetched". | True for 2 s, and mended. |
| `Download::finish` compares pieces with generations. | On purpose: one piece can complete a generation, so that is the least that earns credit. |
| Former neighbours share the cap on pieces left behind, so accomplices can keep a bad one from being examined. | True, but none of those pieces is used, so it gains nothing. |

### The tail of a block

A small run's p99 is its maximum, so 20,000 runs ask that none of some two million deliveries be late. The late ones all looked
alike: a node lacked a few pieces, one sender sent them once a round trip, and they were lost again or kept back. On a route of
240 ms three losses in a row miss the deadline, and with bursty loss a whole burst is lost three times in ten. After 800 ms
without progress the receiver also slowed its feedback, which is what prompts the sender.

Hedged requests existed, but only where two links had shown outages, and a small block is too short to show one. Now they also run
when at most eight generations are lacking and nothing arrives. That does nothing for a node with one sender, so as the deadline
nears a sender also repeats an unanswered tail before the round trip is over. Both stop at the deadline, so that a slow line,
on which every block is "late", does not get everything several times.

Deliveries over 1.5 s at 30 % loss, in scenarios chosen to make tails common:

| Scenario | Deliveries | Before | After | Slowest, ms | Bytes |
|---|--:|--:|--:|---|--:|
| London to Sydney alone, outages of 150 ms | 7,200 | 56 | 0 | 5,215 → 1,000 | +9 % |
| The same, outages of 20 ms | 7,200 | 53 | 0 | 2,685 → 1,269 | +18 % |
| The same, independent loss | 7,200 | 0 | 0 | 716 → 682 | +1 % |
| 5 nodes, one a `teaser`, 1 MB | 1,800 | 24 | 0 | 1,837 → 1,362 | +2 % |

The first three have blocks of at most 300 kB. At the target, with 100 nodes and 48 seeds, the p99 moved by +2.2 ± 1.4 ms and
the bytes received not at all.

Hedging was later merged into the one rule for a late request, and five of the next 20,000 seeds were late in the old way. So that
rule now gives a tail only the time for one try with each sender, and a sender's repeats are jittered. Over 72 pairs of runs in four
scenarios the p99 moved by +3.5 ± 2.6 ms.

### Where the checker was wrong

Each of these asked for something that the promises do not, and each has a test on both sides of the new line.

| It asked for | Why that is wrong | Seeds |
|---|---|---|
| A turn to be delivered that other producers had left half a window behind. | Such a block would be pruned before it had spread, so it must be refused. | |
| A backlog to be signed at once. | `stable` demands that the client wait rather than lose a block. | 44734 |
| A block that a later header had pushed out of every window. | `catch-up` owes only what an honest node holds. | 114215 |
| At most 12 peers for a block that never came, across a later partition. | Replacements after a fault are set aside. | 135815 |
| A cut-off for bad pieces of a block whose producer had signed two manifests. | A piece counts from its manifest's arrival. | 43125 |
| A confirmed block to survive when only hostile nodes could have given the receipts. | A receipt is a neighbour's word. | |

In 42645 the witness was wrong: the `surplus-polluter` swore to pieces that were bound to a session which had ended. In 1301875 and 2100629 it
had been paused, and dated pieces by when it read them. In 2181486 the checker forgot that an old disk may be from before a wipe.

One excuse came and went. A producer that had been out of touch first needed a whole quorum again, and we taught the checker to
accept that. The mixes then showed how often it left a small mesh without blocks, so the producer was changed and the excuse removed.

An independent review then found four excuses wider than their reasons: those for cut-offs, false receipts, skips and a restarted
node's peers. Each was narrowed to its reason. An excuse needs a test of the nearest case that it must *not* cover.

## A scripted test for each fix

A kept seed goes stale: any change to timing moves it off its cause. A review found that 13 of 19 passed with their own fix off.
So each fix has a scripted test too, and the seeds stay only as extra fault mixes.

In a copy of the code we put each fix behind a switch that an environment variable set, and ran the quick scripted tests once for each of 34 switches.
Eleven of those broke no test, though five of the eleven had a test that was named for the fix. The tests marked *new* or *mended* are the answer.
Each test below passes as the code is, and fails with the change beside it.

| Seeds | The fix is switched off by | Fails |
|---|---|---|
| 444, 711, 837 | a peer that leaves in good order stops counting (`PeerSet::leave`) | `a_block_that_twelve_peers_have_finished_with…` |
| 615 | an attempt that fails forgets its peers (`keep_peers`) | *new:* `the_twelve_peers_of_a_block_still_count…` |
| 235 | a header from a peer that was left out gets no answer (`header_repeated`) | *new:* `a_thirteenth_peer_that_announces_the_block…` |
| 2141557 | a useless piece does not count its sender (`record_piece`) | `pieces_that_a_thirteenth_peer_sends_unasked…` |
| 820923 and two more | silent subscribers are pushed to (`go_live`) | `a_neighbour_that_has_fallen_silent_gets_no_pieces…` |
| 823190 | slow feedback has a fixed period | *new:* `requests_for_a_missed_block_do_not_fall_into_step…` |
| 900686, 102418 | no second header is preferred | `a_block_comes_under_a_second_header…` |
| 20, 31090 and others | no hedges | `when_the_block_is_overdue_the_old_request_stands…` |
| the same | a sender never repeats a tail (`expire_flights`) | `a_far_node_with_one_sender_needs_no_round_trip…` |
| 1103536 and four more | a tail has no time limit (`is_out_of_time`) | *new:* `a_trickle_of_the_last_generation…` |
| the same | repeats come every 60 ms | *new:* `an_unanswered_tail_is_sent_again_at_uneven_intervals` |
| 124611 | the best source is chosen first, and dropped if it is incomplete | *new:* `the_last_generation_is_requested_from_a_peer_that_has_all…` |
| 1117808 | a cut ignores what has just got through | `earlier_samples_at_a_light_load…` |
| 1303968 and two more | a large step needs one clean sample | *new:* `a_guess_is_not_raised_again…` |
| 1315293, 1317689 | the loss is not clamped at zero | *mended:* `rounding_never_makes_a_loss_negative` |
| 1309451 | silence does not mean that a peer has finished | `neighbours_that_have_stopped_asking…` |
| 134467 | going live is no progress (`set_born`) | `an_attempt_that_was_about_to_be_given_up…` |
| 122656 and three more | a damaged copy does not end the wait (`abandon`) | `the_wait_for_copies_ends…` |
| 122656 | a producer waits for a block that it has lost | *mended:* `a_producer_does_not_wait_for_the_spread_of_a_block_that_it_has_lost_itself` |
| 301579 | it waits for one that was confirmed | `a_producer_does_not_wait_for_the_spread_of_a_block_that_was_confirmed` |
| 5014, 5421 | it never waits (`would_evict_unspread`) | `a_producer_keeps_its_only_copy…`, and three more |
| 1000643 | one holder is enough | `the_word_of_a_returning_producers_first_neighbour…` |
| 1015528 | awaited receipts keep no block in place | `a_block_keeps_its_place_for_a_while…` |
| 8889 and seven more | the window's slack is not counted | `a_backlog_does_not_wait_for_room…` |
| 1104179 | a producer settles for as many receipts as it has neighbours | `a_producer_that_loses_its_neighbours_does_not_settle…` |
| 1016817, 1605131 | no roll call | `a_node_whose_neighbours_all_die…` |
| 1014240 | a silent peer is shunned for as long as any other | *new:* `a_node_that_was_shunned_because_it_had_crashed…` |
| 2150457 | a shunned peer is shunned again | the same |
| 2102671 | the backoff applies to new holders too | `a_liar_that_was_tried_in_vain…` |
| 2112192 | the 3 s for headers run from each neighbour's own first inventory | `neighbours_that_keep_reconnecting…` |
| | no block stays beyond the window for a node that is fetching it (`is_owed`) | `a_node_that_was_away_for_less_than_the_window…` |

None of these tests reaches into the window, catch-up or the search. They drive whole nodes, or one transfer, limit or overlay.

Two fixes have no switch, because the faulty state no longer exists: a receipt has no room for a header's digest (810738), and the
disk's mark is the floor itself (143813). We left out the seeds about skips and about gaps that a timer reports, and those in which the checker was wrong.
One switch that belongs to no seed still breaks no test: a neighbour that left just before a block began counts among its twelve (`draining`).

## Where it stands

The aim was 20,000 new seeds with no promise broken, and it has not been met. Each row is
`rhizome sim --edition 2 --fault-mix FIRST..LAST` on seeds that nobody had played before.

| Commit | Seeds | Broke a promise | Since the row above |
|---|---|--:|---|
| `b9b7de7` | 1,000,001 to 1,020,020 | 7 | |
| `42cb46f` | 1,100,001 to 1,120,020 | 10 | One rule for late requests |
| `79430a4` | 1,300,001 to 1,320,020 | 21 | Congestion control and the position. Nine were the one panic. |
| `95a5a5f` | 1,600,001 to 1,620,020 | 8 | The narrowed excuses |
| `7b346cf` | 3,000,001 to 3,020,096 | 2 | The backlog, searching when most neighbours fall silent, standing grants |

A round takes about 90 minutes of one 8-core machine's time. Those between the last two rows were shorter, since the code kept changing under them:

| Commit | Seeds | Played | Broke a promise |
|---|---|--:|--:|
| `7b13d93`, with a draft of the new rate control | 2,200,001 to 2,203,000 and 2,210,001 to 2,211,000 | 4,000 | 0 |
| `04f9ed5` | 2,300,001 to 2,302,500 and 2,310,001 to 2,313,500 | 6,000 | 0 |
| `53bcd83` | 2,400,001 to 2,402,000 and 2,410,001 to 2,412,500 | 4,500 | 1 |

Of the fourth edition, without payloads and at the first of those, 8 of 500 broke `polite` and none broke anything else. The worst is 2200247, where a
downlink drops 41 %.

These are known and not mended. Any change to timing moves a seed, so each is given with a commit.

| Cause | Promise | Seed |
|---|---|---|
| A producer lost power with many others and came back with an empty disk. It still refused a block 6 to 9 s later. Which wait that was has not been found. | `on-time` | 3003583 at `7b346cf` |
| A producer was cut off 3 ms after a block was put, and that block took up to 1,566 ms. Why has not been found. | `on-time` | 3015211 at `7b346cf` |
| A producer that restarted with a damaged disk answered `busy` for 8 s. Which of its waits that was has not been found. | `on-time` | 2410826 at `53bcd83` |
| Twenty of 22 nodes stop or freeze as a block begins, and it takes 1.7 s. | `on-time` | 342620, just before `999be0c` |
| A downlink's limit falls to 4 Mbit/s at a light load. It has not been seen since `04f9ed5`. | `on-time` | 1617134 at `8bf9931` |

## The sixth edition

`rhizome sim --edition 6 --hollow --fault-mix FIRST..LAST`, at about 4 s of CPU time each. Before nodes polled each other, 40 of the first 200 broke `up-to-date`.
With the first form of the polls about 6 in 100 still did, nearly all by [denying pruned or damaged blocks](bugs/t05-pruned-or-damaged-block-is-denied.md).
At `0c5d4e1`, 20 of the mixes 2001 to 3000 broke something, and none gave a false 410 or gap:

| Mixes | Broke | Why |
|--:|---|---|
| 12 | `ready` | [Hostile producers' blocks](bugs/e02-hostile-blocks-keep-a-node-unready.md) |
| 4 | `on-time` | [Relays without a host, and too few keepers](bugs/e01-relays-stall-without-keepers.md) |
| 2 | `polite` | A downlink dropped just over 10 % beside a `crowder`, in 2722 and 2799. That was not traced. |
| 1 | `up-to-date` | [The repair of a new block](bugs/e03-ready-while-a-new-block-is-repaired.md) |
| 1 | `up-to-date` | In 2422 all six disks are lost together, and a node then denies a block. No node could know better. |

After the fixes of T6 to T10, 11 of the mixes 5001 to 6000 broke something, and none gave a false 410 or gap. Four were the short moments of unreadiness above.
Four were late, all with two producers, and were not traced. In 5152, 5774 and 5853 a node denied a block or was ready without it: in each, at least three of five or six members had lost their disks or had old ones, which is [beyond any quorum](../docs/guarantees.md#limits-of-the-design).

At `650212e`, 80 of the 5,000 fresh mixes from 9600000 broke something, and none gave a false 410 or gap:

| Mixes | Broke | Why |
|--:|---|---|
| 51 | `ready` | A node was catching up for a moment, with no fault. They were not traced one by one. |
| 20 | `on-time` | Not traced. Four also broke `recovers`, and one `isolated`. |
| 4 | `polite` | Not traced. |
| 3 | `up-to-date` | In 9602777, 9603063 and 9603312, a third of the disks or more were lost or old. |
| 2 | `catch-up` | In 9600898 and 9602784 a node waits for the position, and says so. That looks like [T17](bugs/t17-node-never-learns-the-position.md). |
| 1 | `right-bytes` | A false alarm in 9602284: the simulated client took `too_old` for a block that was never signed. It is mended there, but not in the client of real runs. |

At `0f2bc47`, other fresh draws gave these. None gave wrong bytes, a repeated delivery or a lost confirmed block.

| Draws | From | Broke |
|---|--:|---|
| 500 of edition 1 | 9100000 | Nothing |
| 500 of edition 2 | 9200000 | `polite` once. `catch-up` in 9200020, where a node says 503 for an unconfirmed block of which every copy was damaged or lost. |
| 250 of edition 3 | 9300000 | `polite` 163, `lean` 28, `on-time` 1. `cut-off` in 9300039, where a node served a polluter 32 ms too long, which was not traced. |
| 500 of edition 4 | 9400000 | `polite` 8 |
| 500 of edition 5 | 9500000 | `on-time` in 9500338, not traced |
| 1,000 disturbances | 9700000 | `polite` 21, `lean` 3, `stable` 3, `on-time` 1, `neighbours` 1, and `recovers` never |
