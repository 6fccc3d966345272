# Second reading for 0.6

A model that wrote none of these changes compared the tests of `ca486a99` with those of `a8bd9de4`, and read the batch check and the compact format. All verdicts are model-labelled, and come from reading unless a run is named.

**It found one new bug, since fixed: [a hostile producer could have honest relays cut off](bugs/two-formats-share-an-anchor.md).** The new weights are sound.
No passing test's seed was changed or carved out, no test's limit was raised, and no passing test became an expected failure. But most of the control plane's tests no longer play the default retention, and the checker excused more than it should. The last column says what has been restored since.

## Changed tests

### Weaker

| Test | Change | What is lost | What would restore it |
|---|---|---|---|
| `Net::new` of the control plane, and so the wide histories; `Net::config` of `disk_faults.rs`; two cases of `audit/power_cases.py` | **Workload:** `retain_seconds = 0`. | The stories and assertions are as before, but they used to test the default. Now no random history and no sweep of disk faults has a tail, though playing the tests with one once showed four faults. | **Partly restored:** seeds 0 to 25 of the 52 wide histories are played a second time with the default, in 77 s of CPU. About half of them draw a window that has a tail. The sweeps of disk faults and the audit's two cases still have none. |
| The checker's `silent_gap` | **A new excuse:** a window of later deliveries demands a gap only for a block that is older than `retain_seconds`. | The excuse is true, but nothing replaces the demand. `Retention::keeps` still counts blocks, so a young block below the window is owed neither as a delivery nor as a gap. In a run of under two minutes only a 410 can show a silent loss there. The checker's own tests set 0. | **Restored** by `check/tail.rs` and `must_keep`. A young block that fits is owed as a delivery while a holder is in reach, and a 410 or a gap for it is false. Once the node's own deliveries leave no room, a gap is owed. The checker's tests play 120 s. **Still excused:** young blocks in a run with a hostile node or with another node's lost disk, since neighbours' word can end the tail. The checker assumes a disk with room for twice the tail. |
| `a_fast_chain_leaves_at_most_160_files_on_a_disk` and the test after it | **Timing,** changed after a failure at 161: the disk lags by two blocks, and not by 100 ms. | Blocks that bunch up. The old test was wrong, since its harness lacks the node's wait for a place, and the new one does what the comment always said. But it is not as strict. | `a_disk_that_is_slow_to_prune_*` in `disk_faults.rs` holds a real node to the bound, at a producer only. A relay there would close the rest. |
| `nor_does_it_while_the_pruned_blocks_linger`, and `a_block_under_a_false_skip_*_while_it_lingers` | Their text is unchanged. | Nothing lingers now, and their nets have no tail. So the confirmed block is simply gone, as in their twins, and the branch in which it is delivered is no longer played. | **Restored.** Each is renamed, and has a twin `*_young` that waits the tail out and demands the delivery. |
| `return_to_a_fast_chain`, `lost_behind_one_far_pin`, `large_blocks_lacked` | They keep the default, which now has a tail. | True of the default, as before. But the race that they were written for lasts 120 s in place of 7, so they no longer notice a slower catch-up. | **Restored** for the first two: the node must have all that it missed within the 7 s of one window. `large_blocks_lacked` lost nothing, since at `a8bd9de4` its slow chain pruned no block and its burst was an expected failure. A new bound of 32 s, half as long again as the line needs, was tried there and not kept: 1 and 3 of the 64 blocks were still lacking. The promised minute holds. |
| `a_hidden_producer_goes_on_while_*` | No 201 while one of two witnesses is down. | The promise is weaker by design, and the changelog says so. That 201 was unsound. | Nothing. |

### As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| The three of ND1 in `returns.rs` | Moved to `stable_quorums.rs`. | True replacements. One witness refuses the block, so three holders include the returned one, which is the old assertion. They also demand a 201 in the end. |
| The four on one of two witnesses | Unconfirmed first, and then 200 at both. | True replacements, and stricter. That a block which 0.5.0 confirmed on one witness survives the upgrade has no test. |
| 14 other expected failures | They pass. | Stricter. B3's makes the same calls as before. Those for 410 and `forgotten` demand that very answer. |
| CP6's expected failure | Its seed 8 now holds, and is a passing test. A new expected failure searches seeds 1 to 16. | As strict. The scenario is unchanged, and the bug stays listed. |
| `a_given_roster_that_the_file_has_replaced_*`; the test of another version's log line; `no_rhythm_of_blocks_*` | It reloads with `replace`; it reads the current version; it has moved. | As strict. |
| Two tests of the switch `thrift` | One was rewritten and one deleted, each with its rule. | True. Neither rule was released. |
| `crowding.rs` | It counts undelivered blocks in place of gaps. | Stricter. |
| The wide mixes' `ForgottenRefused` | Only a 410 is excused, at a node without the 201. | Stricter: all of that kind were excused. |
| `Net::request`, and the tests that expect `forgotten` | It tells 424 from 503. | As strict. None may get a 404. |
| `Net::tell`, the simulator's clients and the gate's `reach` | They give `from`. | As strict: `Reports` gives just what the old rule implied. So no random history has a host that omits it. |
| The liar in `net.rs` and `lies.rs` | It answers stamped requests, and claims calm and inheritance. | Needed to keep its lies effective. `Net::forger` excuses no cut-off unless a test sets it. |
| Tests on processes, and `audit/` | 410 for 409 `too_old`, and 202 with `publish_copies = 0`. | As strict. Where both refusals pass, the old 409 covered both codes. `Lineage` in `ordeals.py` still demanded 409 for a pruned height. It now demands 410, and passes from 0.5.0. |
| The devnet's recorder | A 202 or 410 is `Unknown`. | True of the new answers. A 410 loses the excuses of a refusal. |
| `a_roster_that_was_put_outranks_*`, `config_check_warns_of_lists_*` | An edit waits, and three witnesses get a warning. | True replacements, with every old assertion that still applies. |
| `a_full_disk_fetches_the_oldest_blocks_*` | The newer block is fetched too. | True. The rule that stalled is deleted, so it only guards against its return. |
| The codec's tests | More widths, rows and kinds of weight. | Stricter. |
| `partial_relays.rs` | A compact twin. | The old test is unchanged. The twin withholds half of each ring, so it does not show that three relays with only pairs suffice. |
| Pinned frames, formats, and new fields in harnesses | | Mechanical. |

A new test of a frozen producer was deleted because it passed without the rule. So the claim that a freeze ends a receipt's calm has no test.
The lab's `flattener` is honest under the compact format, which has no room for its coefficients. No scenario file and nothing in `.ci` was changed.

## The weights

**A batch with an invalid piece passes with probability at most 2^-40, and the check of one piece is exact.** [The manual](../docs/security.md#a-batch-is-as-good-as-its-pieces-but-for-2-40) says what the code does.

- A short weight is uniform on 1 to 2^40.
- A sparse weight has 10 signs and 10 of 42 slots. Its form is non-adjacent, so no two choices have one value. Floyd's draws are the exact digits of a fraction of 54 bits, so each of the 42!/32! sequences comes from at most 4 values, and each choice from 10! sequences.
  No weight is likelier than 4 × 10! / 2^64, which is 2^-40.2. The build asserts that.
- No weight is zero, and all are far below the group's order. So one piece passes only if it is valid.
- Each piece draws its own word. The kind of weight depends on the batch and on a cache, never on a draw, so a sender that steers it gains nothing.
- An equation has at most 1,024 pieces. That keeps the weights' sum within the 2^61 of `weighted_sum`, and the multipliers within 2^76. A longer batch needs each of its equations to hold.
- Pieces are checked one by one only while that is cheaper, so large coefficients cannot make a check dear.

The vector arithmetic below that was not read.

## The compact format

| Through | Finding |
|---|---|
| The format | **[A stream's anchor did not cover it](bugs/two-formats-share-an-anchor.md),** so an honest node could be blamed. The fix was read too, and closes that: a binding now implies the format, the width and the number of pieces. Other blocks are bound to their header's digest. |
| An unknown format | It is declined before any signature is checked. So any neighbour can raise the alert `RhizomeUnknownFormat`, and send such headers without penalty. The replies are rationed. |
| The width | `carries` bounds it, and `names` ties it to the generators' length and hash. A producer can choose 45 where the head is long or the path is IPv6. Every piece of its own block is then fragmented, which costs datagrams and blames nobody. |
| The generators | A header names a prefix by its hash. Invalid ones beyond the needed prefix are dropped, which makes a wider header foreign. |
| Coefficients | Parsed rows fit their bits, `take_in` keeps sums within them, and `of_source` uses ±4 only up to 12 pieces, which have 6 bits. So `pack` cannot panic. Rows that the rank counts do decode. A peer can send rows so large that stairs go out unmixed, which is still valid. |
| Runs | A run has at most 64 pieces, so its heads are of one length. Stairs never outnumber the rows. |

No panic was found, and no way to make a node send an invalid piece.

## The sixteen assumptions

Nine have no cure, and are now lines of [the guarantees](../docs/guarantees.md#limits-of-the-design). Seven have one, in whole or in part, and stay listed. Each page has the argument. No cure was built or modelled.

| Entry | Verdict |
|---|---|
| [B1](bugs/b1-window-of-far-heights-ends-the-chain.md), [B2](bugs/b2-far-position-removes-the-guard.md) | None. A trusted party's lie looks like a true leap. |
| [B67](bugs/b67-early-blocks-use-up-heights.md), [B52](bugs/b52-broken-stream-binds-its-height.md) | None. To free the height breaks one block for each height. |
| [B77](bugs/b77-lost-disk-delivers-again.md), [B9](bugs/b9-both-copies-lose-records.md), [KB1](bugs/kb1-simplex-validator-with-an-old-disk-forks.md) | None. Every copy of the fact is gone. |
| [TK3b](bugs/tk3b-client-without-a-token-believes-a-stranger.md) | None. An address proves nothing. |
| [The image of a running producer](bugs/image-of-a-running-producer-signs-again.md) | None that lets a killed or cut-off producer go on. |
| [The loser's header](bugs/losers-header-outlasts-lost-copies.md) | **Cure:** a witness that keeps only a name goes on searching by hash. This is the smallest. |
| [B19](bugs/b19-ready-outlasts-a-cut.md) | **Cure:** a request for "ready" waits for a fresh poll. |
| [B11](bugs/b11-upgrade-without-directories.md) | **Cure:** only a marked directory founds a network. |
| [CO4](bugs/co4-one-lying-pin-denies-a-block.md) | **Cure:** pins pass on the witnesses' signed word. |
| [B4](bugs/b4-keepers-lead-nodes-astray.md) | **Cure,** where most witnesses have a position: prune only on their word. |
| [G6](bugs/g6-large-witness-never-returns.md) | **Cure,** once all members answer: close the old heights, and vouch for none. |
| [G7](bugs/g7-two-of-three-stall-after-a-restart.md) | **Cure,** if the third went first: the two record that only they confirm. |

The tests of the nine stay expected failures, since they mark where the guarantees end.

## A later reading

Another model, which wrote none of the changes, compared the tests of `aac0989f` with those of `e8c33b81`. A script listed each test and assertion that had vanished, and it read every test, scenario and checker from which lines were removed. Verdicts are model-labelled.
**No limit was raised, and no passing test became an expected failure.**

| Test | Change | Verdict |
|---|---|---|
| `an_address_that_does_not_answer_*` | 8 members for 20 | **Weaker,** since all were then neighbours. It holds with 20, which are back. |
| `they_recover_from_it_on_other_seeds_too` | An expected failure over 16 seeds became a plain test of the one that broke. | Stricter for that seed. **Twelve of the others were not played again,** so the bug is not shown to be gone. |
| Two tests of an upgrade from 0.3.0 beside running nodes, and one of `reload --dry-run` at such a node | Deleted with their code | **The guard is gone by design.** Old directories still open, and wait for all public members but one. `audit/release_upgrade.py` now starts only from 0.5.0. |
| The rolling upgrade | Two real builds in place of a flag | Stricter: it also demands votes, and that nobody is blamed. It is now `#[ignore]`d, which CI runs, and has `RHIZOME_PREVIEW=all`. |
| The version of direct datagrams | The key's derivation is pinned, where two versions were compared. | As strict. |
| Two tests in `control_plane/view.rs` | They vary the roster's number for the protocol's version. | As strict, since the rolling tests assert the shares of versions. |
| `fast-withholders.toml` and its tests | The old size is back, and both sizes are played. | Stricter. The turncoats' test passes again, and the expected failure has the other eleven seeds. |
| Two pairs of tests with and without `slack` | Merged | The stricter of each stays. |
| The unit tests of `brake.rs` and `by_starvation.rs`, and two assertions with a switch off | Deleted with their code | True. `trains_outlast_the_jitter_*` and the test of rhythms cover what replaced them. |
| `a_node_that_is_too_slow_for_its_line_*` | An expected failure now passes. | Stricter, with the same seeds and limit. |
| The expected failures of CP6 and NE2 | A seed that breaks goes first; eight seeds for one | As strict. |
| The unit tests of stretched periods | Their node has waited for a core. | True of the narrower rule, and a new test has the other case. |
| `openapi.rs` | A field may be described by `additionalProperties`. | As strict: a field that neither describes still fails. |
| The mesh's unit tests, the checker's envelope, and the origins of old directories | | Mechanical. |

### The code

| Read | Finding |
|---|---|
| Frame `35`, names as guessed | Sound. The digest covers each name's height, hash, skip and flags, a page counts only against a guess that is still owed, and a wrong guess gets an ordinary page. A liar gains nothing that it could not say in names. |
| `f2b0e778`, the tail's headers | Sound. An inventory bounds the requests, and such a header still needs most neighbours' offers to enter. [A hole beside it](retention-by-time.md#a-neighbour-that-is-still-fetching) lost young blocks, and is cured. |
| Attestations | No way to a false 404 or "ready" was found. An answer counts as of the follower's own token, whose nonces come from the process's seed. An office names a set and no epoch, so votes of two epochs with one set can be counted together, which members never do. That costs margin only if a witness is faulty too. |
| The cheaper upkeep (`b092a2f0`), and "ready" beside an early block (`e8c33b81`) | No changed answer was found in the first. The second excuses a block only while settled witnesses show that the node lacks no confirmed one. |
| A roster that is prepared aside | The check for disowned blocks reads a copy of the log, so [OP5](bugs/op5-reload-misses-the-block-being-signed.md)'s gap is longer by the time that a roster takes to judge and prepare. |

### On real processes

Five members on loopback, once each, on two busy cores.

| What was done | Result |
|---|---|
| Open followers on a chain that skips every other height | **31 false gaps at each, and none at members.** [Since cured](open-followers.md), and played again. |
| A follower asks by hash for a pruned block of a far member | 503 each time. The guarantees now say so. |
| A follower is paused, restarts, loses all members, keeps an old roster after a change of stake, or links to a majority of emptied members under the host's finality | No false 404, and no false "ready" within the stated limits |
| A switch of format across a broken stream, a lost file of an unconfirmed block and a lost disk, with kills | No second signature, evidence or ban, and every block at every node |

## The outside testers' scripts

The 102 scripts of four groups ran on real processes of `232677db`, on two busy cores. **94 pass as they are, and eight with one edit each.**
ST3 and PB4 judge speed. Each failed once while the machine's load was over 150, and passed when it was about 90. Z2, LD6 and Z7 passed, but test code that has since been deleted.

Seven wait for a pruning that young blocks now put off, and got `retain_seconds = 0` at the nodes that must prune. SD10 got `?replace=true`. No assertion was changed.

| Script | The repository's test | As strict? |
|---|---|---|
| SD1 | `a_producer_goes_on_with_a_quorum_after_it_has_lost_the_note_of_what_is_confirmed` | Yes: no `busy` at all, after 30 s. It clears the note where the script cuts a real disk's power. |
| SD7 | `a_start_that_prunes_thousands_of_proven_skips_reports_no_gap` | Yes. **It is new,** since only the backlog had a unit test. It has one node, and fails without the fix. |
| SD10 | `a_given_roster_that_the_file_has_replaced_stays_gone_*` | Yes, step for step. |
| ST3 | `thousands_of_calls_are_refused_at_once_*` and `fetches_that_are_dropped_*` | For the false 404 and the bound on searches. No test times live blocks meanwhile, as the script does. |
| ST4 | `a_clock_that_is_set_back_hides_no_block` | Yes, with an hour for 30 s. |
| ST5 | `a_block_that_only_a_follower_holds_comes_to_every_node_within_3_s` | Yes, and it bounds the time. |
| I2 | `a_node_with_a_new_disk_asks_its_archive_*` | Yes, with the test in the archive's place. |
| GD2 | `the_node_takes_no_proof_under_which_*` | Yes: it refuses that forgery and six more. |

## Two expected failures that became plain tests

`they_are_lean_among_slow_relays_on_further_seeds_too` now asserts `lean` on seeds 18 to 32, where it searched up to 200 for a breach. `it_gets_them_on_time_on_other_seeds_too` asserts `recovers` on the seeds that it searched.
A reader who wrote neither change finds both stricter, since each used to pass only by a breach.

Two cures of the same hour are narrower than their causes may be: `is_among_slow_lines` acts only below 100 members, and `UNLUCKY_MANIFESTS` only for a peer that searches. Neither was tried on real processes.

## The last reading

The tester of [the last check](final-check-0.6.md), a model that wrote none of the product, read the changes of tests from `607d7332` to the release. **No fault test was replaced, and no seed, workload or limit of one was changed.**

| Test | Change | Verdict |
|---|---|---|
| `a_block_leaves_the_window_after_its_turn_only_if_*`, a unit test of `spread.rs` | A neighbour that has all of a block is on time at 1,500 ms and not at 1,600. The old bounds were 1,200 and 1,300. | As strict. The old test was right for the old rule, and that rule was changed on purpose. Both sides of the new bound are pinned as closely, and a new test keeps the old bounds for a neighbour that lacks the last part. |
| A resent block reaches the last relay within 1.5 s of its producer's restart | It failed at 1.71 s, and never landed. | Nothing was replaced, and [the miss is recorded](producer-backlog.md). The new `a_block_that_a_crash_cut_short_*` allows 2 s in another case, so it does not show the 1.5 s. |
| The control plane's model of the reader, in `store.rs` (`6228cb8f`) | It notices an unread block's vanished file, as `Store::vanished` now does. | True to the product: both skip only blocks that are known to be damaged. No assertion changed, and two tests are new. The change in the product adds only hints, which a read decides. |
| The tests of reports, and the rolling upgrade | They no longer set a switch, which is now the default. The switch's own unit test is deleted with it. | Mechanical. |
| The fuzz targets | More formats and inputs | Stricter for `piece.rs`, which was read whole. Of the others only the removed lines were read, and none was an assertion. |

That tester also changed the audit itself, and [another model read that](#the-audits-own-changes). `storm`, `marathon`, `census`, `terms`, `streams.py` and `extremes.py` now set `retain_seconds = 0`, since they wait for a pruning or count files.
All but the last, which was not tried, failed without that. `trusting` takes the 202 that its hostile producer now gets. The voyages play the default retention.

## The audit's own changes

A model that wrote none of them read the changes to `audit/` from `9707bbb8` to `d2cc0fa5`, and ran nothing. Verdicts are model-labelled.
**No change hides a wrong answer that we could find, but most are less strict.** The history of `voyage_check.py` has two corrections. Any before its first commit could not be read.

| Changed | Was the old form wrong? | Is the new one as strict? |
|---|---|---|
| `marathon` and `census`: `retain_seconds = 0` | Outdated. They allow 160 files, and young blocks now stay too: 4,328 and 2,730 with the default. | The same bound, but **no longer of the default.** No judge of the voyages bounds the files. |
| `terms` and `streams.py`: the same | Outdated. They wait for a pruning after 165 quick blocks. | The same assertions, but not of the default. |
| `storm`, `turns`, `turnsuntold` and the tempests: the same | Outdated for `storm`, which demands gaps that may now come `retain_seconds` later. The other four then held with the default on `1ad98b49`, once each, and have it again. | The same faults and judges, which count blocks, but not of the default. Only the voyages judge retention by age. |
| `clocks`: the same | **Not shown.** Its 190 heights cannot exceed its bound of 244 files, and it was not shown to fail for the default. | **Weaker:** it loses young blocks under skewed clocks, which no voyage has. So it has the default again, with which it was not played on the release. |
| `extremes.py`: `producers = 1`, and `retain_seconds = 0` | Broken: the inherited `start` read a field that it lacked. Its demand for a gap 160 heights down is outdated too. | The repair is mechanical. The judges are the same, but not of the default. The last check records no run of it. |
| `strict.repeats`, for `trusting` and `clocks`: a hostile `PUT` gets 202 | Outdated. Both hostile producers have `publish_copies = 0`, for which the manual says 202. | Yes. A 200 or 201 there is now a breach. |
| The voyages' `formats` (`469b07c7`) skips a block whose `PUT` succeeded after two later switches had begun | Yes. A node keeps one earlier format, as `GET /v1/format` says. But "holds from its height on" in Q272 does not state that limit. | **A little weaker than it need be.** It also skips a block that was signed in time and answered late or never, which must keep its format. |
| The voyages' `must_be_kept` (`d2cc0fa5`): 128 × 8 MiB for 150 × 8 MiB | Yes. The manual promises about one window's bytes, and the node's 160 × 8 MiB include the manifests. | True to the manual, and **weaker.** `torrent` now demands no block for its age, so the limit on bytes could fall by a fifth unnoticed. |
