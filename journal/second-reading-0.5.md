# Second reading of the tests that changed for 0.5

A model that wrote none of these changes compared the tests with `77238ca7`, and then went through the easings that stood in 0.4.0. All verdicts are model-labelled.
They come from reading, unless a row names a run. Another model [went on from it](#the-reading-that-followed), and read its edits too.

It left three open bugs: [B127](bugs/b127-burst-prunes-what-an-empty-node-lacks.md), which gives gaps, [B19](bugs/b19-ready-outlasts-a-cut.md), and [a false `unconfirmed`](bugs/appeal-calls-unsigned-bytes-signed.md).

## Changes since 0.4.0

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `one_empty_disk_of_four_*`, `neither_a_node_nor_*` | The cut heals later. | The tests were wrong; as strict | They demanded a gap for a block that now [lingers](lingering.md) and is delivered. Both play the old timing too, and ask for exactly one of the two. |
| `passed_in_silence` | The chain rests for 15 s. | **Was weaker; restored** | The old timing was gone. `nor_does_it_while_the_pruned_blocks_linger` plays it, with and without liars and lost disks. |
| `a_leap_that_the_chain_goes_on_from_*` | 1,100 blocks for 200. | Wrong on the watermark; **was weaker; restored** | To pass a leap after 200 blocks was B1. But nothing looked at that moment any longer. The test now does, and bounds the disk at the end. |
| `*_far_behind_trusted_producers_*` | The node's polls are lost, and the chain takes 1 s for 4. | **Was weaker; restored** | The old scene has a test again. There the node now fetches what the witnesses hold, and is ready without blocks of up to 2 s of age. The old "not ready" at one instant is not promised. The 5 s are, and it is held to them every 100 ms. |
| `*_has_left_beyond_the_horizon` | Node 7 loses its requests. | Stricter | Its twin plays the old scene with the same assertions, and demands the block. |
| `a_full_table_waits_*`, `a_node_that_cannot_ask_*` | No gap without a quorum. | The tests were wrong; as strict | Those gaps were false. The old outcome is asserted where a quorum answers, and the disk is bounded. |
| The word in `Net`, the simulator, `power.py`, `crowd.py` and the tests on processes | A wiped producer gets it. | As strict | Only a lost disk gets it. Height 0 bars nothing, so the node must still refuse old heights by itself. `starts.rs` tests the refusal. |
| The word in the audit's `client.py`, `streams.py` and `hosts.py` | Any `outdated` got it, with no record. | **Was weaker; restored** | A sound producer that needed a person would have passed. Now only a lost disk or a twin gets it. |
| The devnet's word | Any `outdated` gets it. | **Weaker; a test added** | The recorder is unchanged, so a devnet's report still cannot show a needless word. `a_producer_needs_the_word_only_*` reads the log after a pause, a stop and a kill. |
| The store's tests of a bad sector or inode in the log | They expect a start. | The tests were wrong; stricter | Both copies are synced now. They demand all that a client has seen, at each step of a power loss. An old mirror, and one of format 9, still stop the start. |
| `the_note_of_an_earlier_stop_*`, `a_delivery_waits_for_two_syncs_*` | Deleted with the note; a delivery waits for the mirror. | By design | The wait is [B57's cost](bugs/b57-bad-sector-needs-an-operator.md). |
| `an_unreadable_file_is_shown_*` | Split from the test of short files. | **Was weaker; restored** | It had lost the assertion that the file is not used. |
| The store's tests of evidence, of `epoch`, of `segments` and of blocks that are set aside | Rewritten. | Stricter | Each has a successor. An unreadable `epoch` or `segments` now fails the start. |
| `later_late_blocks_are_saved_*` (B114) | 20 s for 4. | **Was weaker; restored**, nearly | The quicker of two later blocks has the old 4 s, so that one stall of the machine does not fail it. |
| The node's disk sweep | It left out the oldest block while the next may be signed. | The test was wrong; tightened | That block may be pruned. But it could also be denied, or have wrong bytes. Now only `too_old` passes. |
| `newcomers_that_would_be_a_quorum_need_*`, `two_of_seven`, `an_embedded_node_demands_*` | `config check` refuses in place of the start, and nodes are ready first. | The tests were wrong; a test added | That refusal was [G2](bugs/g2-returning-node-refuses-the-roster-in-force.md). Nothing played the start that is now allowed. A new test does, and demands one chain. |
| The two tests of `heeds_follower` | A follower is heard for another node's flood, at any height. | By design; as strict | A follower may be the only holder. It is still not heard unasked, for an unsigned query, or early for the host. |
| `validators_that_have_all_lost_their_disks_*`, in the simplex example | Deleted, since it stalled. | **Was weaker; partly restored** | A test forbids the fork again. It failed in 6 of 7 runs without the fix, and passed 20 of 20 with it. [The stall](bugs/kb1-simplex-validator-with-an-old-disk-forks.md) still has no test. |
| `a_block_that_is_left_behind_*`, `a_block_that_is_put_again_after_*`, the silent archive | `unconfirmed`, 200 and 503 for `too_old` and 404. | The tests were wrong; as strict | The old answers could deny a block. They are still asserted where they are true. |
| `disowning.rs`, `pins.rs`, `upgraded_witnesses_*`, `roster_memory.rs` | More refusals and more cases. | Stricter | |
| `blocks_of_an_outage_*` | Plain on four seeds, and an expected failure on a shorter chain. | As strict | The old one stopped at its first seed. |
| `nodes_that_share_their_cores_recover_*` | Plain on one seed, and an expected failure on others. | Stricter | |

Not read: the changes to the roster mixes' own harness, the tests of votes, `commands.rs`, `python.rs`, the transport's tests, `wire.rs`, the overlay's `roster.rs`, and unit tests inside source files.

## Easings that stood in 0.4.0

Each real run was played once, with a debug build on busy cores.

| Id | Easing | Verdict | Reason |
|---|---|---|---|
| B117 | The test of a starved mesh was an expected failure. | Outdated | It is a plain test on all 16 seeds. |
| B118 | `hub.toml` | Outdated | Every promise is demanded on eight seeds. |
| B119 | Four members behind a lone sentry could take any time. | Tightened; **still weaker** | Every block must now come on all eight seeds. The old 1.5 s is [an expected failure](bugs/lone-sentry-falls-behind.md). |
| B120 | `lines-fall` on seeds 22 to 40, for 22 to 120. | **Still weaker** | Simulated once, seeds 41 to 120 all kept `on-time`. The test does not play them, since they take some ten minutes of CPU. |
| B121 | Mix 348 for 243. | The case was wrong | Mix 243 has no quorum. `witnessed.rs` plays one of two producers down. |
| B122 | T22 expects that nothing is signed. | **Stands** | The test demands a 201, as ever. It is the bug that is worse. |
| B123 | Seeds were carved out. | Partly outdated | The framer's and the stream's are plain again. `slow-majority` from seed 18 on is [an expected failure](bugs/n04-slow-relays-make-others-late.md). |
| B126 | `aside` silenced the other producers. | **Restored** | With all three producers and the first interval, all 25 checks held on real nodes. |
| B127 | `streams.py` slept for 60 s. | **Restored; an open bug** | It held with one producer, and [broke *catch_up*](bugs/b127-burst-prunes-what-an-empty-node-lacks.md) with three. |
| B128 | Stories expect 503 until a refounding or a heal. | The stories were wrong | A 201 without a quorum allows a second one. Each still demands a 201 afterwards. |
| B128 | Every reload said `?disown=true`. | **Restored** | Only the three reloads of a fail-over do. 23 stories were played on real nodes, and held. |
| B129 | A start did not refuse a disowning roster. | Outdated | Such a node now objects, is not ready and confirms nothing, which four tests assert. A refusal would stop a node that had only been away. |
| B130 | 503 where tests had a 201. | The tests were wrong | Three of five are no quorum. [The 201 is asserted](stricter-tests.md) with the same faults beside one. The island's producer needs `publish_copies = 0` to sign so far. |
| B131 | The bound on datagrams moved to the mean. | **Restored** | Both are bounded now. |
| B132 | Two tests of suspects were gone. | **Restored** | Quick blocks forgive nobody sooner, and a cleared suspect gets stripes. The verdicts at 3 s for 1.25 s stand. |
| B133 | The tests of streams excuse a second store, and deafen a producer. | No easing of a promise | The excuse needs the producer's own read of that header. The deaf node plays the hostile producer. The renamed test was not read. |
| B135 | The audit had no token. | **Partly restored** | `chains.py` and `streams.py` run with the default token, and the latter demands 401 without it. The other programmes still set `api_open`. |
| B136 | `busy` without a quorum starts no clock. | The check was wrong | Such a producer must not prune. Both edges have tests in `checker/quorums.rs`. |
| B137 | No 201 is owed with 22 members down. | The check was wrong | They may all have seats, and 42 of 64 are no quorum. |
| B138 | `could_take_office`, `may_have_rivals` | **Stands** | They excuse a missing 201, never an answer. Their holes are unchanged. |
| B139 | The mixes drew no follower with a wider window than its pins. | **Restored** | The plain and the wide mixes pass with it. The 75 s of `busy`, the cures and the heights that "ready" is judged on stand. |
| B140 | Votes just after a restart are excused. | **Stands**, with [an expected failure](bugs/b104-vote-is-lost-just-after-a-restart.md) | The lab's rule is lax without an aim, but its three tests demand every owed vote, the first too. |
| B141 | A backup is credited with forgotten events, and `binds` leaves a height out. | The checks were wrong | A log may forget, and 1,023 shared cursors prove the descent. That height's client gives [a false word](bugs/b24-false-word-frees-a-height.md), and `streaming.rs` tests a true one. |
| B149 | *caught_up* failed under a verdict of "held", and the lab allowed 8 s for 5. | **Restored; an open bug** | The verdict is corrected, the lab allows 5.1 s, and the 2 s have [an expected failure](bugs/b19-ready-outlasts-a-cut.md). |
| B150 | 6 s of grace after a heal. | **Stands**, with [an expected failure](bugs/k13-checker-passes-breaches.md) | |
| B152 | `lost_disks.rs` stopped at 15 faults. | **Restored** | It goes up to 20 beside the producer's own. |

**Left to the next reading:** B124 (the baseline, which still lists two runs as breaking `neighbours`), B125 (the profiles' aims), B134 (the simulator's costs), B142 (`deadline` under faults),
B143 to B148 (limits that the documents gained), and the rest of B152 (three bounds, and five kinds of attacker).

## Other runs

Three more programmes were played once each to check the audit's changed clients, on saturated cores at a load of up to 190. `amnesia` held.

| Programme | It broke | What is known |
|---|---|---|
| `hosted`, seed 1 | *signed_is_kept* | [A false `unconfirmed`](bugs/appeal-calls-unsigned-bytes-signed.md). |
| | *resumes*, *no_needless_gap* | After `roll`, seven nodes were catching up for over 60 s, and a wiped producer had 13 gaps. No call got 401 or `outdated`. The cause is untraced, and no test shows it. |
| `islands` | *caught_up* | [B19](bugs/b19-ready-outlasts-a-cut.md): ready 4.8 s after the cut. |
| | *by_hash_at_once* | Two fetches just after a heal got 503 after 5 s. That check failed for 0.4.0 too. Untraced. |

`hosted` was played a second time with the same seed, at a load of 103 and with no compiler on its cores, and held. That points to a lack of CPU, and does not prove it.

## The reading that followed

This reader too wrote none of what it read. Its verdicts are model-labelled, its runs are simulated unless a row says otherwise, and nobody has read the tests that it added.
It found [one new bug](bugs/losers-header-outlasts-lost-copies.md), and a new case of [K9](bugs/k09-more-than-twelve-peers.md).

### The remaining easings

| Id | Verdict | Reason |
|---|---|---|
| B120 | **Restored** | The test plays seeds 22 to 120 again. |
| B122 | **Restored; an open bug** | A second expected failure gives the producer the word, and so shows the old breach again: the block spreads, and gets no 201. |
| B124 | Tightened; **still weaker** | Both runs hold `neighbours` now, and the baseline no longer excuses them. Its figures stay 2.2 % (p50) and 2.6 % (p99) above those before `7dfe5073`, and 4.8 % in bytes beside a hostile producer. That is untraced, breaks no promise, and has no expected failure. |
| B125 | No easing; [an open bug](bugs/b115-profiles-miss-their-aims.md) | No test ever held the files to their aims, and each takes 6 to 8 minutes. Played once, `fast-leader` and `many-proposers` met theirs, and `big-block` took 712 ms for 700. A new test demands all blocks of 32 MiB among eight nodes on one core. That run breaks `stable`, which the test does not ask for: its two calls are never told to wait. |
| B134 | **Restored; an open bug** | A seventh of a core at the new costs equals a sixth at the old. It breaks `on-time` at 1,552 ms, and is an expected failure. |
| B138 | The checks stand; tests added | Each hole has a test that demands the 201, and passes: `witnesses_that_all_lose_their_disks_in_turn_*` and `a_producer_that_is_a_quorum_and_has_restarted_*`. |
| B140 | **Restored** | The audit's `votes_arrive` excuses no restart, and #144 is recorded as broken. The audit was not played again. The lab's rule was never stricter. |
| B142 | No easing; the hole stands | `deadline` was new, and took nothing from another check. Under faults and outside the envelope, only `arrives`, `stable` and single tests bound a delivery. |
| B143 | [An open bug](bugs/fast-sparse-chain-gives-needless-gaps.md#what-is-left) | Lost proofs now have an expected failure, as skips across a restart had. The 1,024 later skips have none. |
| B144 | [An open bug](bugs/b19-ready-outlasts-a-cut.md) | An aimed cut leaves a node among drawn seats ready after 5 s. That is now an expected failure. |
| B145 | Outdated | [Such blocks are kept](bugs/b7-other-producers-push-out-a-block.md). The 3 minutes are a cost. |
| B146 | As B140 and B129 | |
| B147 | Open bugs, or outdated | Policers, the fast line and the partition have expected failures. The starved node has plain tests. The slow node and the slower catch-up were not checked. |
| B148 | The promise is kept | Both answers are 503, and "not ready" is true of a node that lacks the block. The 503 that never ends is [B59](bugs/b59-ask-again-for-ever.md), which now has an expected failure. |
| B150 | **Stands; an open bug** | The grace is still in the checker. Besides the planted breach, a run now shows it as an expected failure, at 2,012 ms. |
| B152, the bounds | Outdated | Padding must stop at 30 and 150 Mbit/s too, the liars also begin at the start, and an outage has the bound of 3.0 again. |
| B152, the attackers | **Restored**, but for one; **an open bug** | `header-flooder`, `runaway` and `pecker` are in the long test, and hold. The `spammer` gives a thirteenth peer. The `herald` held once, and stays out for its eight minutes. |

### Tests that had no second reader

It read every assertion, wait and seed that a commit since `970251a5` removed from a folder of tests, and followed up these.

| Test | Verdict | Reason |
|---|---|---|
| `they_recover_from_it_on_other_seeds_too` (B79) | Stricter | Seed 10 broke `recovers` in 0.4.0 too: a block took 1,526 ms, and now 1,705. No plain test holds seeds 2 to 8. |
| The `framer`'s 16 seeds, and `nor_do_hostile_nodes_around_a_victim` (K9) | Stricter | Both lost an excuse. |
| `a_follower_denies_no_old_block_*`, which drops queries | **Was weaker; restored** | The old scene is played again. A dense chain must give the block. A sparse one does not, which is [MB8's rest](bugs/mb8-follower-lacks-older-refused-blocks.md). |
| The votes' `net.rs` | As strict | Only a node with a narrow line may skip the check for spinning, and no older test has one. |
| `a_name_whose_block_is_out_of_reach_*` | **Was weaker; restored; an open bug** | `69ec09cb` took out the demand that the block comes after the heal. It still does not come. |
| `a_member_without_an_epoch_counts_*`, `they_get_no_409_while_an_emptied_*` | **Was weaker; restored** | A sparse chain had replaced the dense one. Both are played. |
| `nor_is_one_after_which_the_oldest_*` | Wrong to forbid `busy`; **was weaker; restored** | A producer may make its client wait. The window of 16 has a test again. |
| `a_slip_that_is_undone_*`, `of_three_equals_a_copy_*` | The tests were wrong | The harness allows leaps, and the first 201 needs two copies. |
| `hub.toml`, the streams among judges, the wide mixes, the keepers' seats | Stricter | |
| The first reader's edits | As strict or stricter | `retaining(3)` follows from the 5.1 s. B114's test excuses one slow save of two, as it says. |

### The arguments that no fix is possible

Each bug's file has its verdict. Those of B52, B67, B77, K9, CO10 and a device's image hold. Those of B12, B19, B24, B76, G6 and G7 leave a fix untried, for the whole bug or a part.
B2, B4, B9, B11, B12, B67, B76 and B77 now have expected failures. KA2, KA3 and CO4 had theirs.

### Tests that fail now and then

The real tests ran in debug builds, at a load of 90 to 180 on 32 cores.

| Id | Verdict |
|---|---|
| B153, B154 | Not cured. A run is the same each time, so they fail only when a change reshuffles it. Their causes are the open bugs N4, N5, C21 and K9. |
| B155 | Not cured. CI gives the devnet's profiles cores of their own, and the audit's programmes need a quiet machine. |
| B156 | By design, and the same on each run of one commit. |
| B157 | Not cured: a frozen node must not deny a block, and a second try would ease the test. It passed 15 of 15 runs. |
| B158 | Cured: ports are reserved, and `syncs` waits for its nodes to stop. It passed 15 of 15 runs. |
| B159 | Each commit names a cause in its test, and removes it. `a_cancelled_block_leaves_*` and `a_block_that_nobody_offers_*` passed 15 of 15 runs, and `a_node_with_no_file_left_*` 10 of 10. The others were not run. |

### Leads

| Id | Result |
|---|---|
| B161 | 200 fresh roster mixes and 100 wide ones passed, from seed 880000. A run of 800 more was ended by its time limit, with no verdict. |
| B164 | [7 of 150 fresh fault mixes](bugs/b164-fresh-fault-mixes-are-late.md) broke `on-time` or `ready`, and 5 did in 0.4.0. |
| B172 | `a_node_without_room_says_so_*` fills `MAX_SEARCHES`. No mutants were run. |

The other leads were not tried.

## The last fixes

A third model read the tests of the witnesses' last fixes, of a producer's cancel and of spare fragments. It wrote none of them. Its verdicts are model-labelled, and its runs simulated.
Nobody has read its own edits, or the expected failures that it added for A25, B70, B71, B72, B100, N1 and NC4.

| Test | Verdict | Reason |
|---|---|---|
| `nor_does_one_that_a_second_witness_has_inherited_from_it` | **Was weaker; tightened; an open bug** | It had demanded a 201 for the first `PUT` after the heal, and the fix let it take two, or 20 s. The 201 comes after 10.4 s, where one heir needs 0.9. It is now held to 12 s, and the old demand is [an expected failure](bugs/kd6-second-heir-keeps-a-stray.md). |
| `nor_does_it_after_the_first_heir_has_restarted_again` | **Was too easy; tightened** | A third `unconfirmed` gave the same message as the 409 that it is to show. It now waits for a final answer, which is a conflict after 25.9 s. |
| `spare_fragments_follow_a_loss_that_begins_while_blocks_flow` | Sound | Its workload changed, and it gained a deadline for each block. It fails with its fix taken out. It plays one seed. |
| `a_block_that_is_cancelled_while_it_waits_*`, `short_windows_that_are_replaced_in_turn_*`, `a_witness_stores_a_block_that_the_receipt_*` | Sound | Each fails with its fix taken out; the second was tried only against its later fix. The fix of the third [was then undone](bugs/nd1-receipt-outlives-its-disk.md), and it is now an expected failure. |
| `a_witness_that_stays_down_for_a_whole_wait_*` | Sound | It shows that the old receipt confirms nothing. Its last assertion then checks nothing. |
| The expected failures of B11, NA1, NC1 and ND1 | Sound, by reading | Each has the message of its last assertion. NC1's second would pass if nothing were marked, which is the cure. |
