# Second reading of the tests that changed for 0.4

A reader who wrote none of the changes compared each test, test world and checker rule with release 0.3.0. All verdicts are model-labelled.
They come from reading. Only the tests that this reading added or restored were run.

**No easing was found that hides a loss or a wrong answer.** Those marked *weaker* are about time, or about going on at all.
*By design* means that [the witnesses' rules](../docs/guarantees.md#confirmed-blocks) changed what is right, and the test holds the new rule as tightly.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| Checker: `has_quorum` | Over two thirds of the stake. Of 201 members 22 may be missing, for 30. | By design | Both sides of each limit are tested. |
| Checker: `could_take_office` | A member with a lost disk counts as absent until over a third had older disks in its reach. | Sound; tests added | It decides only where a third or more have lost their disks, which no promise covers. It excuses a missing 201 or a refusal, never an answer. |
| Checker: `would_prune_an_unconfirmed_block` | A new excuse for `busy`. | By design; test added | It needs a full window and no quorum. It counts other producers' blocks, as the node does. |
| Checker: `once` | A block that was asked for counts as a height's first. | Stricter | |
| `a_block_that_trickles_*` | Its roster had been cut to one producer. | Was weaker; restored | The failure came from a lost first offer, and not from the other producers. |
| `slow_followers_do_not_make_a_hidden_producer_*` | 1.5 s for all members on one seed became 0.6 s for two on eight seeds, and 1.5 s for all on four of those. | **Weaker**, and stated | The fault is [an open bug](bugs/lone-sentry-falls-behind.md), as frequent in 0.3.0. Its expected failure has the old limit. |
| Expected failure of E1 | Mix 348 for 243. | **Weaker**, and stated | Both were in the entry. No test now shows one of two producers down beside a quorum. |
| Expected failure of T22 | It expects "not ready" for `unconfirmed`. | **The bug is worse** | With 48 of 64 behind closed NATs, the producer now signs nothing. |
| Expected failures of K9 and E2 | Many seeds, until one shows the bug. | As strict | They match the breach's own words. |
| Other expected failures in `control_plane` | Now plain tests. | Stricter | One roster grew by a member, so that its larger side is still a quorum. |
| `polls.rs`: old lists, replaced witnesses, later terms | The old list takes office first. Lost quorums need a refounding. | By design | Each still confirms a block before it looks for a denial. |
| `nodes_that_all_start_half_way_*` | The network is founded before the lists differ. | By design | A first founding needs one wish. |
| `a_node_is_not_ready_without_the_block_*_beyond_the_horizon` | It may be ready if it has the block. | As strict | Eight seeds, of which one must wait. |
| `witnesses.rs`: reloads, lost juries, hidden producers, old rosters | Six tests were renamed or merged. Two now expect a 201 from the set in office. A producer that has missed two newcomers of six gets none. | By design | The two also assert that the new list is not ready without the block. No case of two 201s or of a false 404 was dropped. |
| `lost_disks.rs` | The old count of faults, written out. | As strict | It stops at 15 faults beside the producer's own, and the documents now promise 21 of 64. |
| `terms.rs`, `readiness.rs`, `skip_proofs.rs` | A skip is denied only once proven. Requests are counted from after the founding. | As strict | The old 404 is still asserted where the node had time for the proof. |
| Fuzz `World` | Hostile links act as empty witnesses that have caught up. | As strict | Readiness comes more easily, which is harder on tests that forbid it. `headers_of_lost_blocks_*` keeps the old answers and its exact reason. |
| `a_block_keeps_its_place_*` | Until confirmed, for 1.5 s. | Stricter | |
| `a_block_that_nobody_offers_*` | It waits through "parts are arriving" too. | By design | That 503 replaces `fetching` or 404. The last answer and the 60 s are the same. |
| `held_connections_*` | The status gets 200 for 503 while all streams are taken. | Stricter | The limit on streams is still asserted, and so is its end. |
| `attacks.rs`, `assert_never_broken` | Cases run side by side. | As strict | Same cases and limits, and a thread's panic fails the test. |
| Process, `Node` and `Transport` tests | Late members have no stake, and the operator's word is no longer used. | As strict, or stricter | |
| `a_roster_that_disowns_held_blocks_*`, new in 0.4 | A start goes on without `--disown`. | By design | It asserts that the node still has every block. A reload is still refused. |
| Deleted unit tests of quorums, draws, runs, keys of low order, sockets and ground keys | Moved with their code. | As strict | Each has a successor. |
| [Stricter tests](stricter-tests.md), 1, 2, 5, 9 and 10 | | Agreed | Each old limit survives in a test. In 5, signing is the better outcome. |
| The same, 3, 4 and 8 | | Agreed; by design | The old 201s came from less than a quorum, or from fewer copies than were wanted. |
| The same, 6 and 7 | | Agreed; **weaker** as stated there | They allow for a growing queue, and for the node's own measured cost. |
| Tokens, ports, versions, renamed fields and signatures | | Mechanical | |

## What the new checks let through

- **`could_take_office`** counts an emptied disk as a source only after a minute, and looks again only at a heal or a return. So if most disks are emptied one by one within a minute,
  no 201 is owed until the next of those.
- **`may_have_rivals`** asks for most of the others' stake in any run with two producers or a restart. The node does so more rarely. That excuses more only where the producer has a large stake.
- **The roster mixes** judge "ready" on the newest `min(64, retain_blocks)` blocks, and on no height that any honest node has pruned. A node cannot hold more than its window.
  With windows of 6 and 16 in one mix, though, a node with 16 is judged on about 6.
- **They allow `busy` for 75 s** after the last fault. That is [the producer's minute of patience](unconfirmed-blocks.md) and a margin, so a needless wait of up to a minute is counted and not failed.

## The last changes

Another model reader went through what landed after the table above, by reading. It found no easing that hides a loss or a wrong answer, and these points:

| What | Verdict |
|---|---|
| The checker's excuse for `busy` without a quorum now covers old turns, and other producers' blocks that came while the producer was alone. Mixes 131536 and 300740 had failed without that. | The first form was wider than the node's rule. It now counts only blocks that the producer had, and ends once a quorum has been in reach. |
| `processes/disowning.rs` no longer expects a start to refuse. | Deliberate. A test of the warning that took its place came later. |
| `audit/offices.py` had its round trips cut from 280 to 70 ms, and stopped asking that all be ready at one instant, after runs on a starved machine. | Was eased. Both are restored. |
| A producer gives up an unconfirmed block if one witness declines it while two of seven are down for 10 s. | Weaker than "until it cannot be confirmed". The witnesses' page now says so. |
| One survey takes 44 of a sender's 48 questions a second, and pages that are not full reach the limit near 8,000 names. | Open. It can slow a handover, or close heights in a very long window. |
| A pin's fetched rival counts as its vote for a follower. | [Fixed](bugs/pins-rival-outvotes-the-confirmed-block.md). The follower delivered the losing block. |
| An overtaken block's draft stays until it is evicted. | [Fixed](bugs/queued-block-follows-its-rival.md). |

Two long simulations failed after that reading, and no second reader has seen what was done. Each keeps its failing run, with its limit, as an expected failure:
[borrowed trees](bugs/borrowed-trees-beside-sinkholes-are-late.md), and seed 16 of [slow relays](bugs/n04-slow-relays-make-others-late.md).

## The new data path, and the quorum fixes before it

The audit's checker, a model that wrote none of these changes, read every line that was removed from a test from `6785ae70` to `49dd3219`. No rule of the lab's checker lost a line.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `a_block_that_only_absent_witnesses_could_confirm_*` | Four tests replace it. | Stricter on keeping a block; **weaker on going on** | The old one asserted a release that the documents forbade. The four hold the guard for 150 s, and end it in three ways. None asks that a producer go on beside a witness that never returns. |
| Roster mix 304 | Unchanged, and now a stall. | **A regression**, and stated | See below. |
| `a_node_that_has_lost_its_proofs_*`, `a_node_that_returns_denies_only_*` | They expect no gap, and a 404, where the witnesses remember their proofs. | Stricter | The old outcome is still asserted where those have lost `skips`. |
| `a_node_that_returns_to_a_fast_sparse_chain_*`, both tests of `worst_cases/lookouts.rs` | No longer expected to fail. | Stricter | Their bodies are the same. |
| The mixes' liars | They also claim proofs. | Stricter | No draw was added. |
| `one_witness_that_moves_to_an_abandoned_epoch_*` | The roster is reverted at the first move, and not after 30 ms. | As strict | The time only set the scene. It still asserts that exactly one has moved, and all that it did of that one. |
| `a_relay_takes_about_half_more_datagrams_*`, new and renamed | After a failure, the limit of 14,000 sent is on the mean node, and not on the median relay. | **Weaker** | It is no fault test. The median was over that, and nothing bounds it now. |
| `a_step_of_the_time_of_day_*`, new and renamed | It expects the true date, and has a step back too. | Stricter | |
| `each_type_has_its_methods_in_the_file_that_defines_it` | Deleted. | **Gone** | A rule of style, which the split of `Mesh` breaks. |
| `no_kind_of_attacker_does_harm_in_the_long_run` | After a failure, it excuses a hostile thirteenth peer for two attackers. | **Weaker; not accepted** | It is a fault test, it was not wrong, and the cause was not traced. The excuse is narrow, costs only traffic, and has an expected failure. |
| `a_mesh_that_needs_longer_for_a_block_*`, `the_block_after_fast_lines_have_fallen_*` | They began to fail, and are now expected to. | **Regressions**, and stated | Their limits and seeds stand, but the node was not fixed. Neither guards its other seeds any longer. |
| The stored baseline | Recorded anew after it reported regressions. | **Weaker** | Over 216 runs the p50 rose by 2.3 % and the p99 by 3.0 %, both beyond the limit. Two runs newly break `neighbours`. The simulator's costs were refitted too. |
| `nor_do_slow_relays_*`, `unexpected_producers_are_on_time_*` | These expected failures play more seeds. | As strict | They match the breach's words, and seed 16 is back in the passing test. |
| `nodes_that_share_their_cores_are_on_time` | Now passes. An eighth of a core is expected to fail. | Stricter | The gain rests on refitted costs. |
| `a_short_outage_of_the_holder_*` | Twenty phases, the old one among them. | Stricter | The node was fixed. |
| Fuzz worlds and `tamper.rs` | They split bundles, and send some. | As strict | The network of `control_plane` makes no bundles, so only the simulator and real nodes send those. |
| `fuzz/frame.rs`, the codec's tests, the store's formats | More forms, widths and edge values. | Stricter | |
| Unit tests that followed the split of the mesh, dummy manifests, vectors and versions | | Mechanical | |

**Could any design avoid the stall of mix 304?** Yes. A producer cannot tell a witness that is gone from one that will return, but it need not.
It could keep the guarded block beside its window and go on, up to some number of such blocks. Or it could release a block that over half of the weight has stored, since its client never had a 201.
What no design has is all three of a bounded disk, every such block kept, and progress for ever. Today one silent witness of six and one honest rival stop a producer.
`worst_cases/guard.rs` has that as an expected failure, and shows that each of the three documented cures works.

The same folder has the reader's other attempts. Three liars of eight hid no confirmed block under a rival's pruned skip, and in 150 drawn races no own block followed its rival.
[A cut around the seats](bugs/cut-around-the-seats.md) did give a false "ready", and is fixed.

The excuse in `long_attacks.rs` was then removed. The two runs that have [too many peers](bugs/k09-more-than-twelve-peers.md) became expected failures, which no second reader has seen.

## Fast chains, stake, votes and the ledger

A model that wrote none of these changes read every change to a test, checker rule or scenario since `2d855ab8`. It ran nothing.
No rule of the lab's checker lost a line. No fault test in this first table had its limit, seed or load eased, but see [the later changes](#the-later-changes).

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `nor_do_those_that_fetch_it_during_the_handover_*`, new | After a failure, an heir may vouch if it holds the confirmed block. | The test was wrong; as strict | The rule only forbids vouching for a height whose block is lacking. A new test without the race has the old assertion, and "ready only with the block" is untouched. |
| `a_node_that_has_cancelled_one_producers_block_*`, `nor_does_one_that_has_cancelled_*` | The old scene expects 200. A second one cancels both blocks, and expects the old answer. | The tests were wrong; stricter | The second asserted [a false "ready"](bugs/ready-without-the-winner.md). |
| `nor_do_those_that_had_cancelled_either_block`, `a_name_whose_block_is_out_of_reach_*` | The heirs cancel the winner too. | As strict | They need heirs that have only a name. The old scene has its own test, though not with a restart. |
| `examples/chain.py`, new | After two failures in four, it waits for each node's roster, and not for the decision. | The example was wrong; as strict | It read a roster before its own validator had put it. Loss and patience are the same, and the end still checks every roster and chain. |
| The audit's `once` and `no_silent_gap` | After a failure, a restored backup's forgotten events come from the record of the disk that was copied. | The checks were wrong; as strict | A log may forget. Both logs must share 1,023 cursors in a row, the count must still run from 1, and a forgotten block that comes again is caught. |
| `nor_does_a_framer` | This expected failure plays up to 16 seeds. | As strict | Its first form passed over other breaches on the 15 new seeds. Now any fails it. |
| `new_witnesses_that_had_fetched_*`, `one_silent_witness_of_six_*`, `witnesses_that_lose_their_disks_in_turn_*` | No longer expected to fail. | Stricter | Their bodies are the same. |
| `nor_does_the_showcase` | Deleted. | Stricter | Its file is back among those that must break nothing. |
| `the_block_after_fast_lines_have_fallen_to_the_slowest_*` | No longer expected to fail. | Stricter | [Its entry](bugs/n05-block-after-a-change-of-lines-is-late.md) gives a cause, and only 74 ms of slack. |
| `lateness_costs_traffic_*`, `a_penalty_grows_*`, `peers_that_offend_together_*` | Renamed, deleted, and moved to another offence. | By design | Withholding no longer ends a link. Six tests hold [the ledger's](ledger.md) rules. |
| `quick_blocks_neither_replace_*` | Deleted. | **Weaker** | Quick blocks still must not forgive a withholder sooner, and no unit test says so. |
| `a_suspect_keeps_the_one_stripe_*` | Now `a_suspect_is_no_first_hop`. | By design, and **weaker** | No test shows that a cleared suspect gets stripes again. |
| `first_hops_that_are_slow_together_*` | One that lags its fellows has served. Verdicts are read at 3 s, for 1.25 s. | By design, and **weaker** on time | `roots_that_claim_*` still bounds the time on a whole mesh. |
| The fixture of `transfer/tests.rs` | Its links lose 30 %. | As strict | Timeouts now follow the loss. The old times stand there, and a new test has them at 1 and 10 %. |
| Unit tests of the tick and of stalls | New thresholds. | By design | The same cases are tested. |
| `a_member_that_always_says_that_it_lacks_*`, new | It runs 30 s, for 9. | As strict | The bound on parts is the same. |
| `pages_list_all_proven_heights_*`, `opens_whole`, the codec's bad points, forged and fuzzed adverts | More cases, and both forests. | Stricter | |
| `request_as_stranger` | It reads no body of an event stream. | As strict | The status is still checked, and `events` checks each event. |
| The hash of the frames, `signer: None`, names, sizes of forests, renamed constants | | Mechanical | Version 11 of the protocol is unreleased. |

**What the new checks let through.** No test holds a file of `scenarios/profiles/` to its `p99_ms`: they drop that line, or judge another limit.
Without an aim, `votes` counts missing votes and does not break on them, though its three tests ask for none missing. A sender's first vote is outside the aim.

### The later changes

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `a_majority_of_slow_relays_does_not_*` | It began to fail on seed 16, and is now expected to, on just that seed. | **A regression**, and stated | The test was not wrong, the cause was not traced, and the node was not fixed. Its limit and seeds stand. It still guards the earlier seeds, but not seed 17. The p99 is 2,959 ms. That seed has [broken before](bugs/n04-slow-relays-make-others-late.md), so the bug may be the old one. |
| The audit's `votes_arrive`, new | After 9 of 94,530 votes were lost, it excuses those sent just after their addressee's restart. | **Weaker**, and stated | The promise was narrowed, and the node not changed: a new process cannot know what the old one took. The excuse is at most a round trip and 1.25 s. |
| The audit's story `aside`, new | After a failure, only one producer publishes while the block waits, and the interval is halved. | The story was wrong; the checks are the same | The others' blocks pruned the unconfirmed one first. No story now has such a block beside several producers. |
| `a_block_that_nobody_offers_*` | After a failure, it waits until the third node is ready too. | The test was wrong; as strict | A node has no vote until it has caught up, so the 503 was true. |
| `a_small_mesh_delivers_every_block_of_each_profile`, new | After a failure, no other test of real processes runs beside it. | The setting was wrong; the checks are the same | Its cores were full for 99 % of the run, and the shaper was 806 ms late. Nine of twelve deliveries of 32 MiB were missing at the end, and no test asks whether they would have come. |
| The roster mixes' absent witnesses | One witness leaves office first if none is spare. | Stricter | The case had ceased to arise. Its minimum count stands. |
| `a_mesh_that_needs_longer_for_a_block_*` | This expected failure had stopped failing. It now fails on the cause, a limit below a tenth of the line. | As strict | The old bound stands behind that. |
| `no_hostile_neighbour_is_a_thirteenth_peer` | This one too. A scripted neighbour replaces 64 seeds of polluters. | As strict | It needs no luck. It asks the opposite of `a_new_neighbour_is_no_thirteenth_*`, so it records a conflict of two promises. |
| `a_large_block_that_is_put_again_*` | This one too. It plays 16 more seeds. | As strict | Its old seed comes first. It takes any breach of `on-time` for its bug. |
| `so_does_a_follower_that_never_hears_*`, `roots_that_claim_*` | No longer expected to fail, and one more seed. | Stricter | A follower whose only pin holds the loser [can still be ready without the winner](bugs/ready-without-the-winner.md), and has an expected failure. |

## Tallies, large blocks and the split of the crates

A model that wrote none of these changes read every change to the test files from `d5b886c6` to `b9e5ef5b`, and `28a70df2`. It did not read the unit tests inside source files that moved.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `opens_whole`, in the node's `formats.rs` | It waits 20 ms for a further entry, and no longer counts the log's. | As strict | The stream gives an entry that is there at its first poll, so the time does not matter. |
| `a_header_cannot_ask_for_parity_*` | The largest block may have 1,024 parity generations, for 64. | By design | The old limit is asserted up to 9 MiB, and so is the limit of a third. |
| `a_follower_gets_the_winner_although_its_only_pin_holds_*` | No longer expected to fail. Liars may also rewrite tallies. | Stricter | Its body is the same. |
| `layers.rs` | It follows re-exports, and no longer bans imports by the crate's root. | As strict on cycles | The ban served to find those. The new test of files excuses eight crates. |
| `nor_does_a_framer` | Deleted. The framer is back among the attackers that must break nothing. | Stricter on one seed, and **weaker** on the others | Up to 15 more seeds are no longer played. No fix is known to have ended its thirteenth peer. |
| `no_scenario_file_breaks_a_promise` | `partitions-and-pauses.toml` began to fail, and is now expected to. | **A regression**, and stated; **not as strict** | It is a fault test, it was not wrong, and the node was not fixed. Its seed and load stand, and other rules still fail it. Any breach of `neighbours` passes, however large. |
| The store's tests, `table/tests.rs`, the fuzzers' tags, the Python launcher, links in comments | | Mechanical | `max_bytes(0)` is the old 160 MiB. |

The same reader tried to break the tallies, and found that [a hostile follower can keep another unready](bugs/greedy-follower-delays-tallies.md).
By reading alone it found no fault in the header's parity byte, or in jobs of many batches. The mesh's fuzz scripts do not name the two new frames.
