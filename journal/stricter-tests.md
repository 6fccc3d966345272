# Tests that fixes had made easier

A review found tests, and rules of the lab's checker, that had been eased since commit `767bc62` to let fixes pass. Each is now as it was,
or is argued here. **The last section awaits a second reader,** who did not write the change.

## As strict as they were

| Test | What had been eased | Now |
|---|---|---|
| `a_producer_with_one_neighbour_settles_for_its_copy`, `a_node_does_not_pass_on_a_damaged_block`, `a_polluter_stays_cut_off_after_its_victim_is_killed`, `a_node_that_delivered_one_block_of_a_height_*` | The producer took its operator's word in place of its witnesses'. | The old steps. Members that start late or never have `stake = 0`, since a founding among three waits for all. |
| `a_block_whose_read_failed_is_offered_again_*` | The same. | All three found the network, and one stops before the block. |
| The fuzz `World` | The same, at every start. | Producers ask. The hostile links answer that they remember nothing, and the member that never runs has no stake. |
| `a_block_that_has_left_every_window_*` | It asked again after "cannot tell". | One try. 60 of 60 runs passed on 32 cores with a load average of about 100. A freeze of a second would rightly fail it. |
| `a_judge_takes_the_elected_*` | Four nodes for three. | Three. The late one has no stake. |
| `cut-off` in the checker, the count | Volleys under bursts of loss added variance, which could hide pieces that had been counted. | The old count and the new each start the deadline: `one_uncertain_volley_does_not_excuse_pieces_that_were_counted`. |

Porting the tests to epochs found [one fault of the handover](bugs/handover-to-a-newcomer-stalls.md).

## Awaiting a second reader

### 1. `a_cancelled_block_leaves_the_uplink_to_the_next`

- **Old:** under 100 kB on the link in 2 s, on a real clock.
- **New:** the real test leaves padding out. A test of the same name in `control_plane/by_hash.rs` has the old limit on all bytes, in simulated time.
- **Argument:** one train of padding has 120 kB, and a stall [moves it into the two seconds](bugs/padding-fails-a-test-of-cancel.md). It is no part of the cancelled block.

### 2. `a_node_with_only_false_neighbours_learns_*`

- **Old:** with the default slots, no neighbour changes in 10 s without blocks, and an honest one joins once blocks flow.
- **New:** the same assertions with no slots that go by lot. `with_the_default_slots_only_honest_members_join_such_a_node` has the default slots: no liar joins in the 10 s,
  and an honest neighbour is there once blocks flow.
- **Argument:** a node now keeps looking for absent members that would win a slot by lot (rule N10). That ends the eclipse sooner. The old test forbade it, and
  with such slots its last assertion would hold without the mechanism that it tests.

### 3. `a_hidden_producer_and_a_hidden_member_*`

- **Old:** five public members, of which two are killed at a time, and each block gets 201.
- **New:** the same roster and faults. Each block reaches every running node, gets 503 `unconfirmed`, and gets 200 once the sentries are back.
  Two further tests get 201 with the same faults: one with seven public members, and one with listed witnesses.
- **Argument:** three of five are not over two thirds. Two such quorums share one member, so one liar or lost disk could give a height two 201s.

### 4. `a_producer_hands_over_at_a_height_*`

- **Old:** the old producer is killed as soon as its successor is ready. The successor gets 201 with one copy, although it wants two.
- **New:** the kill waits until the new witnesses are in office. With `publish_copies = 1` the successor gets the old 201.
  With 2, in `a_successor_that_wants_two_copies_waits_for_a_second_member`, it gets 503 and then 200.
- **Argument:** a producer that could hear from three members [does not settle for fewer copies than it wants](bugs/c11-more-copies-give-fewer.md). And the old witnesses must hand over: without the old
  producer and the member that never ran, one of three is left.

### 5. `a_runaway_gets_no_turn_refused_for_good_*`

- **Old:** before the host gives a position, signing height 1 is refused with "not ready". Afterwards it is allowed.
- **New:** it is allowed at both times, in the old roster without `positions` and in one with `given`.
- **Argument:** the promise is that a runaway cannot get the turn refused for good. "Not ready" came from a wait of 10 s, in which a node guessed whether it had a host. The roster
  now says so, and the runaway's headers wait. Signing is the better outcome, and the test fails on any refusal.

### 6. `cut-off` in the checker, the deadline

- **Old:** no piece may reach a polluter later than 100 ms and one round trip, as measured at the 20th bad piece.
- **New:** the longest round trip counts that began within those 100 ms.
- **Argument:** the promise is about when the node sends, and the evidence is when the polluter receives. In [one mix](bugs/k12-lab-raises-false-alarms.md) the node reacted in 71 ms, while a queue
  took the round trip from 103 to 285 ms. A queue that late pieces build excuses nothing, which `pieces_that_wait_in_a_growing_queue_were_not_sent_too_late` asserts.

### 7. `stable.rs` in the checker

- **Old:** a backlog is judged against the links alone, and not at all if any node was away or starved. A node that always has few cores is not "starved".
- **New:** it is judged against the links or the cores, whichever are slower, and under faults that strike a third of the nodes or fewer.
- **Argument:** the new rule allows more only where cores are limited for good and are slower than the links. The promise there is 80 % of what "the links or CPUs can carry", so the old
  rule blamed a mesh that kept it. Cores that are faster than the links excuse nothing, which `cores_that_outrun_the_links_excuse_nothing` asserts.
- **What it still lets through:** a block's cost is the node's own measured one, up to the footprint's 500 ms. Code that gets slower within that limit moves the bar.
  A block that the cores could not have finished before the run's end is not judged.

### 8. `confirmed.rs` and `owed.rs` in the checker

- **Old:** a 201 is owed once two other nodes have the block. A restarted producer may refuse only until it has had three peers for 4 s.
- **New:** both also need a quorum of the witnesses within reach. `check/witnesses.rs` works that out from the stakes, and not from the node.
- **Argument:** a producer that met the old rules on each side of a partition would confirm a height twice, which a higher promise forbids.
- **What it still lets through:** with over 64 members the records do not show the seats. So nothing is owed once over 21 equal members, and over 11 % of the stake, are missing, although
  most draws would still have a quorum.
- The other changes in `owed.rs` are stricter: neither a fast chain nor loss at other nodes takes a delivery out of the envelope.

### 9. Tests in the fuzz `World` that depended on when it starts

Its nodes now found an epoch and ask their witnesses before a test begins. No limit has changed.

- `a_flood_of_statuses_goes_unread` counted all pieces that the producer made in 10 ms, and now counts those that the flooder gets. The others went to neighbours that had sent no flood.
- `a_producer_does_not_wait_for_the_spread_of_a_block_that_was_confirmed` has its hostile neighbours answer each header. They had been dropped and dialled again, and a producer waits 1.5 s for new links.
- `a_block_that_trickles_*` waits for the links before the first offer. That offer was lost, so the node had caught up before it heard of the block.
- `a_wiped_producer_among_a_crowd_*` lets the witnesses answer before the other honest node goes deaf. Otherwise the refusal is "not ready", and the headers are not tested.

### 10. Setups that epochs have changed

- `a_wiped_producer_signs_nothing_beside_*` waited for the words "2 of the 4 witnesses". Two of seven are too few to teach it the epoch, so it now waits for both links, and sees refusals for 3 s more.
- `members_join_leave_move_*` takes the stakes of two leavers of five in an edit of its own, while blocks flow.
- `a_write_that_runs_out_of_room_*` founds the network before it limits the relay's files. The limit had also kept the relay from making its log.
- `a_hidden_producer_that_could_not_reach_*` let a list of hidden witnesses cure the refusal. That now holds only beside one public member, and each case has a test.
- `a_block_is_not_confirmed_by_neighbours_that_have_no_disk` gives those no stake. `nor_can_they_say_what_a_producer_has_signed` has the half in which they have some.
- Three tests in `disk_faults.rs` wait for a lone node to found its epoch before they break its disk.
