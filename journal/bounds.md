# A bound on all that a peer can cause

Whatever a peer can make a node keep, check, read or send is rationed for that peer. This survey of the bounds and their tests was made for 0.4.0. Each number is a constant in the code.

## What a neighbour can make a node do

Each bound is for one neighbour, unless it says otherwise. Each row names tests that show it.

| Frames | Can cause | Bound | Tests |
|---|---|---|---|
| Any | Parsing | No frame is longer than the MTU. | `a_frame_that_came_in_fragments_is_not_kept` |
| Pieces | Memory | 1,024 unchecked, beyond those that raise the rank of a generation with a manifest, which the memory for blocks bounds. 256 frames that await a header. | `a_neighbour_can_leave_only_so_many_pieces_that_are_not_needed`, `the_newest_early_frames_are_kept_for_their_own_heights` |
| Pieces | Verification | One batch at a time, so at most one worker. Senders lead batches in turn, and so do the blocks of each. | `two_neighbours_cannot_take_every_batch`, `bad_pieces_behind_a_backlog_do_not_hold_up_a_block` |
| Pieces | Strays | 2,048 for all senders. The sender with the most makes room. | `one_neighbours_strays_do_not_hide_anothers_bad_pieces` |
| Pieces | Failed decodes | Two for a generation in one attempt, for all neighbours. | `after_a_failed_decode_only_small_rows_count_and_after_a_second_only_those_are_left` |
| Manifests | Signature checks | 512 at once. A second one for a generation is checked only if it has other commitments, and its block is listed and not yet disputed. | `a_neighbour_can_keep_the_workers_busy_with_only_so_many_manifests`, `second_manifests_of_a_relayed_block_are_not_checked` |
| Manifests of blocks that are not listed | Signature checks | 256 at once, then 200 a second, after the batches. One more for each generation that it completes, and one for any that has over half its pieces. | `a_neighbour_has_only_so_many_manifests_of_relayed_blocks_checked_in_a_second`, `a_neighbour_that_has_used_up_its_ration_of_manifests_stays_and_can_still_send_blocks` |
| Headers | Signature checks | 32 at once, and 2,000 read a second. | `a_neighbour_can_keep_the_workers_busy_with_only_so_many_headers`, `a_flood_of_one_kind_of_frame_uses_up_only_its_senders_ration_of_that_kind` |
| Forged or malformed | Checks in vain | 16, then one a second. Beyond that it is replaced, and whether or not it can be, its headers and manifests go unread for 16 s. | `a_forger_that_cannot_be_replaced_has_few_headers_checked`, `a_forger_that_cannot_be_replaced_does_not_keep_a_manifest_out` |
| Useless or unknown | Checks in vain | One for each useful one. Beyond that 8,000, then 200 a second, or it is replaced. One that cannot be replaced keeps its turn at verification, so that no bad piece hides among the useless. | `useless_pieces_get_their_sender_replaced_only_if_they_are_a_flood` |
| Headers | Live blocks that do not come | One for each turn in the window and the horizon. Feedback on one slows to five frames a second, and its manifests wait behind nearer blocks' pieces. | `a_window_full_of_duds_and_their_manifests_delays_no_honest_block` |
| Feedback | Reading | 4,000 a second. | `a_flood_of_statuses_goes_unread` |
| Feedback | Pieces sent | About 255 for a generation while its block is in memory, and after that, or once it has wasted nine of a block, a ration: 256 generations, then 16 a second. | `a_neighbour_that_has_been_sent_far_too_much_is_rationed_and_not_refused` |
| Feedback | Manifests sent | They go before others' pieces only until 4 copies of each have gone. 32 waste the generation, and a peer that wastes two is served after live traffic. | `a_neighbour_that_never_admits_to_a_manifest_is_soon_served_after_live_traffic` |
| Feedback | Catch-up sent | After live blocks, and in turn with other neighbours, however much it requests. | `a_neighbour_that_has_requested_much_catch_up_only_takes_turns_with_one_that_asks_later` |
| Feedback | Requests passed on | For parity, only while the block is live. | `a_whole_block_wants_parity_for_a_peer_only_while_it_is_live` |
| Feedback, requests for generators | Blocks read from disk | 64 MiB a second, in which each counts as at least 256 KiB, and twice what leaves the window. While 4 are being read for anyone, one at a time. | `a_neighbours_reads_are_rationed_by_their_bytes`, `a_new_link_brings_no_new_burst`, `a_neighbour_that_keeps_a_slow_disk_busy_leaves_each_other_one_a_read` |
| Requests of any kind, fingerprints | Headers, requests for them, offers, generators, receipts and feedback of stored blocks, in reply | 200 at once, then 500 a second. | `a_neighbour_gets_only_so_many_replies` |
| Queries | Searches and look-ups | 128 look-ups a second, and 4,096 searches for all neighbours. A flood is charged to its signer: 16, then 4 a second. | `a_neighbours_queries_cause_few_reads_of_the_disk`, `a_member_can_flood_only_its_share_and_leaves_the_others_theirs` |
| Flooded queries | Signature checks, queries passed on | One check for each flood that its signer pays for, and 64 a second that nobody does. A false signature cuts it off. Each is passed on three times. | `a_link_has_only_so_many_signatures_checked_that_no_member_pays_for`, `a_query_is_passed_on_three_times_however_often_it_comes_and_never_unsigned` |
| Echoes of this node's queries | A search that ends in *not found* | One mark for each search, unchecked. It takes half of the neighbours. | `a_node_denies_only_the_blocks_for_which_it_could_ask_the_whole_mesh` |
| Offers, generators | Signature checks and hashes | 1,000 read a second. A false signature cuts it off. | `a_flood_of_one_kind_of_frame_uses_up_only_its_senders_ration_of_that_kind`, `an_offered_header_with_a_false_signature_is_a_forgery` |
| Offers | Open transfers | In each search, one for its latest offer, and one for all earlier offers of anyone. | `a_neighbours_ever_nearer_offers_keep_two_transfers_open` |
| Feedback on an offer | Blocks relayed | 2 at once, but only 1 while 8 are relayed for all neighbours. 16 transfers opened a second on each neighbour's offers. An unfinished one ends 1.5 s after the last request. | `a_node_pulls_for_a_neighbour_only_while_it_is_pulled_from_and_only_a_few_blocks`, `neighbours_that_take_all_places_for_relays_leave_each_other_one_a_block`, `a_neighbour_has_only_so_many_transfers_opened_in_a_second`, `a_relayed_transfer_outlasts_some_lost_requests_but_queries_do_not_keep_it` |
| Headers, offers, feedback | Blocks in memory | 48 for all, or 192 that are small or their producers' only ones, and 160 MiB of what has arrived of them, apart from a producer's own that are not yet stored and 192 that the disk is storing. Those that are there only by hash count as one producer's, and go first if they take over 80 MiB. | `blocks_that_are_there_by_hash_make_room_as_one_producers_and_first_if_they_take_half`, `as_many_blocks_fit_as_small_ones_if_each_is_its_producers_only_one`, `a_disk_that_hangs_keeps_only_so_many_blocks_in_memory` |
| Bulletins, requests for them | Signature checks, answers | 256 checks at once, then 128 a second, and a false signature cuts it off. 12 answers a second, of up to four frames. One bulletin of about 500 bytes is kept for each of up to 254 keepers. | `a_neighbour_gets_only_so_many_checks_and_answers`, `a_bulletin_of_another_network_is_forged_and_an_old_one_replaces_nothing` |
| Roll calls, requests for epochs and names | A pass through the table, and an answer that is no longer | 48 a second, on a link and in direct datagrams. A node fetches an epoch only once a third of a set that it knows name it, and keeps at most 1,024 pages of a member's names. | `other_questions_have_a_ration_of_their_own_and_an_answer_is_no_request`, `a_member_that_names_blocks_for_ever_is_cut_short_by_a_floor` |
| Polls | A pass through the table, and an answer that is no longer | 64 a second on a link, and 32 in direct datagrams. However often pins ask, a node sends at most 167 polls a second itself. | `a_member_gets_only_so_many_answers_to_its_polls`, `followers_that_pin_each_other_do_not_poll_for_ever` |
| Messages | Events for the host | 200 at once, then 500 a second. | `a_neighbour_has_only_so_many_messages_passed_to_the_host` |
| Forwards | Datagrams to other members | For a public member 32 at once, then 128 a second, and only to the address of a link with another. For a hidden producer 1,024 a second of its own, and 3,072 more for all such. None for others. | `a_public_neighbours_own_requests_are_forwarded_within_a_ration_and_only_to_public_neighbours`, `a_hidden_producers_flood_leaves_another_its_forwards_and_their_replies` |
| Direct requests, from any member | Events for the host, replies | The sender's ration of messages, if it is a producer, or of polls. Replays, by anyone, share 64 at once, then 200 a second. One reply each, and no larger. | `replays_use_up_a_small_ration_and_not_that_of_the_producer`, `a_request_that_was_overtaken_is_not_crowded_out_by_replays`, `a_reply_goes_to_the_source_and_is_never_larger_than_the_request` |
| Direct replies, forwarded or not | Events for the host | One for each request of this node's. | `a_producer_takes_one_reply_for_each_request` |
| Adverts, inventories | Tables | Each replaces the sender's last. An advert starts no forest. | `floods_replays_and_spoofs_get_no_honest_peer_blamed` |
| Backlists | Tables | 40 read a second, and 16,384 heights kept. | `a_flood_of_one_kind_of_frame_uses_up_only_its_senders_ration_of_that_kind` |
| The link's reports | The uplink's rate | A third of the neighbours move only their own links. | `three_liars_do_not_make_a_node_overload_its_uplink` |

A new session renews the rations that are counted by the second, except those of manifests, messages and forwards, and clears no penalty and no muting. A peer may start 6, and then one in 2 s.

## Catch-up cannot be starved

Inventories are only hints, and a header needs a producer's signature. But a producer can sign blocks and never send them,
while a neighbour claims to have them. So the next fetch is from the producer whose blocks have failed least, a fetch that
trickles gives way to another producer's, and catch-up makes way for live blocks for three quarters of the time at most. A
neighbour that lists heights and never backs them delays a node's first signature by 3 s, however often it reconnects. So does a
producer that signs its own turns faster than their headers can be asked for. `/readyz` overlooks a block that keeps failing or
only trickles, unless most neighbours say that they hold it.

When memory is full, the stored block that makes room is one of the neighbour that has asked for the most. A block that has come
at under ten pieces a second, for ten times as long as it should take, no longer keeps a starting node from calling itself ready.

Two things remain, found by reading and not measured. Penalties are kept by neighbour and not by producer, so a producer
that feeds its own blocks in late or unevenly can make a node keep up to half of its honest neighbours out of its trees. And a producer and a neighbour
together can still keep a node unready, by offering ever new blocks; it delivers all the while.

## Valid pieces that are meant to harm

| A peer sends | What happens |
|---|---|
| Coefficients too large to recode | They decode as usual. A relay combines as many rows as fit, down to one, so more of what it sends is useless until it has decoded. |
| Rows that look independent modulo the rank tracker's prime, but are dependent modulo ℓ | `decode` names the redundant rows. The node drops them, and from then on takes only rows of at most 6 bits for that generation, as any node sends that has decoded it. A second failure leaves only such rows, and by Hadamard's bound those always decode. |
| Rows that add nothing | The rank tracker refuses them. They waste bandwidth, like silence, and prove nothing. |
| Coefficients chosen to slow the check | The work is bounded by the length of the multipliers, whatever their values. |

Parsers check every length before they allocate, and never allocate more than one piece or one list of points.

## False parity

| A producer signs | What happens |
|---|---|
| Parity generations of other bytes, or of none | The check fails and blames no neighbour. The node requests the sources that it lacks, and waits for them. |
| Parity generations that are true to a second manifest | A node with the first manifest refuses them. Any other decodes the wrong bytes and fails the block's hash, as with any second manifest. What it has passed on is valid for the manifest that it named. |
| A parity generation that is no encoding of any bytes, or whose commitments are not points | As for a source: the attempt is given up. Once the block is not live, the next requests no parity generations. |
| As many parity generations as it can | There are at most 64, and at most a third of the block, which the limits on memory below do not count. An attempt restores once. |

A neighbour can make a node seem to have enough with unchecked pieces, so that it withdraws its requests. That lasts until the
check, which is hurried at the end of a block. False pieces cut their sender off, and forged manifests are rationed.

## A second reading

Someone who wrote none of it read the newest code as an attacker would: block files in order of arrival, packed
pieces and the reserve of parity generations. They found no way to a wrong or second delivery, a second signature, a panic, a bad piece
that is recoded or an honest peer that is cut off. These arguments are by reading alone.

- **Block files.** A delivered file's order is listed under a checksum, and its bytes are hashed after they are put in order. A signed
  block's file is always in order. A record that may or may not have reached the log is removed before its file is written again.
- **Packing.** Each string of the right length stands for one list of elements and no other, and each element is then checked for range.
- **The reserve.** Every source is sent whatever the deal decides, after a restart too, and a node requests sources until it has enough.
  So no block waits for a parity generation. Hostile first hops can have the whole reserve released, which adds a third to what the producer sends at most.
  Pieces of a parity generation that is never sent have no manifest: they are never checked, never used, and expire.

It also found two rare faults in the store, both now fixed and tested. Any failed read marks a file as damaged, and a repair that was
begun and not finished then spoiled or removed it, though it may have been sound. And when a roster ended the taking of turns, the next
pruning reported as a gap the delivered heights whose records had left the log.
