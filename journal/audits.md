# The audits

> **History.** [The audit's page](../audit/README.md#results) has the result for today's code.

**A second checker, with a network and a client of its own, found false gaps, a collapse when short of CPU and other faults that the lab had passed.** This
entry lists what each audit found, and every rule or test that was changed afterwards. The newest comes first.

## The audit of streams

It played `304aa6ea` on a machine that had almost no idle CPU, and added `streams.py`, `stream_power.py` and promises 191 to 202. No promise of streams broke.
`storm` held with the seeds 786791888 and 475518982, and `streams.py` with 937944139 for one producer and 65558647 for three.

| What it found | What is known |
|---|---|
| In `throng` the follower lost its disk, and was ready only 67 s after the heal, once the load had ended. | In 60 s it delivered 252 blocks to a member's 716, and only 2 in the first 20 s. It reported gaps, and never said "ready" falsely. [Slower pulls on starved nodes](starved-catch-up.md) may be the cause, but runs side by side with `113973e5`, which lacks them, showed no difference. With two of each at once, none got as far as its first fault. With one of each, both held. |
| In `islands`, fetches by hash just after a start and a heal took 3.1 and 3.4 s. | The limit is 3 s. Not traced, and the same change may be the cause. |
| `returns` and `islands` failed *caught_up*, `chores` lost a trace, and one disk story forgot a ban. | All three were known. |

**One story was changed after it had failed.** In a trial on `293896f6`, `streams.py` put 165 small blocks in 5 s, from 2 s after it had wiped the producer. That pruned nine blocks which the producer had yet to fetch, so it reported gaps and failed *catch_up*.
The promise gives it 60 s, at one block in 2 s. The burst now comes 60 s later, the check is the same, and a second reader found the story as strict.

## The audit of 0.4.0

It played `29bd2b0d`, and added `extremes.py` and promises 176 to 190. No story or check was changed, and none was run twice on this commit.

| What it found | What is known |
|---|---|
| `storm`, with seed 786791888, gave 96 gaps for heights that the sole producer had skipped. Every node reported the skips from 1697 to 1719. | The producer restarted ten times, up to four nodes were away at once, and the host took 48 % of the CPU time. The manual allows such gaps while the producer is out of touch, or half of the witnesses lack the proof. It was [traced and fixed](bugs/storm-gives-needless-gaps.md) later. |
| `faults` had a p99 of 2.0 s. | No other programme ran beside it. The cores were 56 % idle, but the host took 25 % of their time. The late blocks that it listed lie between heights 72 and 83. Whether the host caused that is not shown. |
| In `faults` a node exchanged pieces with 13 peers, and a downlink dropped 10.1 %. | Not traced. |
| `returns` and `islands` failed *caught_up*. | Nodes that were cut off said "ready" for up to 4.8 s. The check allows 2 s and the manual 5 s. |

A build from before [the tallies](tallies.md) gave 454 false "ready" answers in `tallies`, and this one gave none.

`heavy` is weaker evidence. No metric says whether a node's load counts as heavy, which takes 62,500 datagrams a second, in bursts too. Over whole seconds the median node got 23,000, and the most was 78,000.
Eight of the 121 bans came in seconds above that threshold. The count of bad pieces is the node's own, but the polluters checked 226,027 pieces and found none invalid from an honest node.

## The audit of a chain's host

These were the results of 8 January 2027, for 175 promises.

**Of the 70 promises that were judged on the builds below, 64 held and 6 broke.** No run gave wrong bytes, two 201s for a height, a false 404 or a false "ready".
None lost a confirmed block, repeated a vote or got two blocks for a height from a signer.
**No run had enough CPU to show that blocks are on time. On the last build, the runs under load stalled before their first fault, so these verdicts rest on `2ce0388e`.**
Another 85 verdicts are carried over from earlier builds: 70 held and 15 broke. 20 promises were not checked.
"Held" is of these runs only. [The known issues](bugs/README.md#known-issues) have cases that were not played.

All ran on shared cores of **one overloaded machine**, with every node its own process. No change after `eef4d2f0` was played.

| Build | What ran |
|---|---|
| `eef4d2f0`, dev | `stakes.py` held. All six programmes of `offices.py` and `chains.py` ran at once, and missed their 60 s before their first fault, with 15 blocks confirmed in all. Packet threads ran for 1 % of the time, and waited for a core for 87 to 94 %. |
| `2ce0388e`, release | `chains.py`, `offices.py`, `stakes.py`, `amnesia`, `zeroes`, `receipts`, `chores`, `terms`, `trusting`, `turnsuntold`, and `storm` without its last four checks. Four of the first two's seven runs missed their 60 s to resume, while packet threads waited for a core for about half of the time or more. |
| `5fd89292`, dev | `chains.py`, `offices.py` and `stakes.py`. All three programmes of `offices.py` missed their 60 s in the same way. With waits of 37 %, `rivals` kept every promise. |

## The audit of the epochs

It added `offices.py` and `stakes.py`. No build with epochs gave two 201s, a false 404 or a false "ready". It found these:

| What | Outcome |
|---|---|
| A producer that had lost its disk got a rival by an inquiry, and then delivered its own old block unasked. | Fixed. |
| A `PUT` that waited 7 or 22 s to be signed was signed and delivered after the node had delivered the winner by hash. | Seen at `3bc9d6c0`, twice in 1,691 heights. [Fixed](bugs/queued-block-follows-its-rival.md): none in 1,732 heights at `5c6f87bd`, at half the load. |
| A refusal advised a `genesis` line for newcomers with most of the stake. With it they never learnt the epoch. | Fixed: that roster is refused too. |
| A node that was down while a producer was retired by the book refused to start without `--disown`. | Fixed: a start only warns. |
| `storm` gave 826 gaps for skipped heights, where 0.3.0 gave them only below the first block. | Seen shortly before `3bc9d6c0`. The story is unchanged, and fails. |

**The first runs starved.** At a load of 150 to 400, a node's packet thread waited for a core for 81 s of 88, links timed out, and eight of nine runs missed their 60 s to resume, on 0.3.0 too. The ninth was stopped.
After the first four, round trips were cut from 280 to 70 ms at most, and members no longer had to be ready at the same instant. That did not help, and nor did `nice`, which only orders the jobs of one session.
Both have since been restored. With two cores for a programme, the same limit held. Pauses and three rounds were added afterwards. Ten stories of `lists.py` and `positions.py` also failed at that load, and passed unchanged at half of it, on a later build.

These stories assumed what the epochs changed:

| Story | It assumed | It now demands |
|---|---|---|
| `old_list` | Four of six witnesses confirm. | The same, with five of seven. |
| `old_list_at_two_witnesses`, `three_lists`, `old_roster` | A list is in force although a third of the old one have not loaded it. | 503 and no "ready" away from the old witnesses, a confirmation after the heal, no denial, and 201s with one roster. |
| `restarts_after_a_lost_jury`, `a_rival_after_a_lost_jury`, `hidden_producer_reloads_after_stale_sentries`, six `mend` stories | An edit or a restart replaces a dead third. | No 201 before a refounding, and 201s after it. |
| `silent_gap`, `fail_back`, `retired` | A reload may disown blocks. | The same, with `?disown=true`. |

## The audits of 0.3.0

All had real processes on one machine. The history of [the audit's page](../audit/README.md#results) has their full tables.

| Commit | What ran | What broke |
|---|---|---|
| `6d0754d` | The first five programmes, twice | `on-time`, `isolated`, `recovers`, `stable` (53 and 59 %), `polite` (up to 51 %), and on a busy machine `by-hash`. Two false 404s. |
| `767bc62` | The strict programmes and the disk stories | Two blocks at a height, false 404s and readiness, and 24 of 27 disk stories |
| `caa2a5f` | Most programmes, after the first fixes | False 404s and readiness on islands, needless gaps, times, and 1 of 29 disk stories |
| `4af0e06` | Most programmes | The same. New: silent gaps after a fail-over or a lost disk, and lost files that were not fetched again. |
| `fdbffb9` | 25 runs, and stories aimed at the fixes | No false 404 in the runs. The stories found four ways to one, since fixed. |
| `d226c7a` | 61 runs, and all stories | 6, 7, 13, 26, 28, 29, 33, 35, 39, 40, 42, 43, 49, 51, 56, 61, 63, 91 and 92. New: T21, T22, and blocks of up to 21.8 s when delays rise. |
| `96594a4` | The cases of timing | 42, 43, 49, 53 and 56, with blocks of up to 15.2 s [when delays rise](../journal/bugs/rising-delay-cuts-the-downlink.md). 51 held. |
| `c743197` | 69 runs, and most stories | 27 promises, nine of them only on crowded cores. New: T25, and a lost trace. |
| `c31876f` | 50 runs, all stories, and 100 nodes | 23 promises. Two 201s at one height after a reload during a cut. |
| The release candidate | 45 runs, and all stories | 24 promises. Two 201s and false 404s after an upgrade from 0.2.0 or a change of lists, and silent gaps after a producer lost its disk. |

## The sixth audit

It added `erasers`, and the checks of the watermark and of `recovers`. With the note of a position deleted at the restart, `erasers` lost all 122 blocks
that it read back, so the programme does attack.

**We first blamed the code for the machine.** A rehearsal at `64e4f7d` had 181 of 496 deliveries late in `lines` and 354 of 432 in `producers`. On the same
two machines 0.2.0 then had 165 and 365, while their hosts took 38 and 13 % of the cores. On two others `64e4f7d` had 12 and 9. The audit now prints what was
stolen, and each programme ran on two machines, chosen beforehand. `polite` broke in `lines` on all of them.

Two rules were changed after they failed, and a second reader accepted both. They came from the verdicts that [the watermark](watermark.md) replaced.

| Rule | Why it was wrong | What it is now |
|---|---|---|
| A lost block is a 404 at every node | A liar offers it, and a block on offer is a 503. | `fetching` is allowed only beside the poisoner. Heights that were never signed are judged too. |
| No `fetching` 5 s after a partition | A node learns of the partition 1.5 s later. | The 5 s count from when it drops those neighbours, and end 8 s after the cut at the latest. It still broke in two runs of three, and was left so. |

Reading the cures found [three ways to stop a query](by-hash.md#a-query-has-no-hop-count), and [two to move the watermark](watermark.md#a-node-that-has-no-position).

Every test that changed since 0.2.0 was compared with its old text. Most that went tested `skipped`, the timed gap or the old rate controller. These are not as strict as they were:

| Test | Change | Since |
|---|---|---|
| What the mesh reports while the disk hangs | It asked for one gap, and not for all 50,000 heights. | Restored. |
| Padding stops once the uplink is found | Below 200 Mbit/s it goes on. The bound went from nothing to 7 %, and then to 15 %. | Left: the controller is meant to do so. |
| Two thirds of the neighbours cannot talk the uplink down | The liars now begin after the search. From the start they hold an uplink of 300 Mbit/s at 200, where it reached 270. | Left, and pinned by a new test. |
| Blocks that were signed during an outage | The busiest sender's bound went from 3 times the block on one seed to 1.5 times the median relay on four, which is about 3.8. | Left: it is 9.7 without the cure. |

## The fifth audit

It added three programmes, and checks for `isolated`, `by-hash`, `stable` and `polite`. All runs were on one otherwise idle
machine with 8 cores, once each. No load, timing or limit was changed after the first, but for the four rules below.

| Commit | `faults` | `producers` | `lines` | `upgrade`, from `8bf9931` |
|---|---|---|---|---|
| `8bf9931` | p99 1235 ms. **Broke** (2). | p99 1131 ms. **`by-hash` broke** (5). | **Broke** (1, 3, 4, 6): 22 % and 59 %, p99 2111 ms. | Held, to itself. |
| `dba3da9` | p99 1179 ms. **Broke** (1, 2). | Held: p99 1063 ms. | **Broke** (4, 6): 112 % and 54 %, p99 2184 ms. One block took 104 s. | Held. |
| `c54cd66` | Held: p99 1221 ms. | Held: p99 1045 ms. | | **Broke** (7). |
| `2fd9afd` | | | **Broke** (4, 6): 100 % and 72 %, p99 1996 ms. | |
| `04f9ed5` | p99 1407 ms, **1540 in one region**. **Broke** (1, 8). | | **Broke** (1, 3, 4, 6): 37 % and 65 %, p99 1921 ms. | The versions refuse each other, so blocks were late and missed. The gaps were reported. |
| `53bcd83` | | Held: p99 1032 ms. | | |
| `7b346cf` | **Broke** (9): p99 1573 ms. | Held: p99 963 ms. | **Broke** (1, 3, 4, 6): 26 % and 74 %, p99 2074 ms. | Held, from `04f9ed5`. |

The two shares are `stable`'s, when short of cores and when short of lines. The very first run linked no nodes and is left out: the audit's
network handed packets over from the wrong address, which links now check.

1. **410 `gap` for blocks that neighbours held.** Three failed tries ended the belief in every offer, though the trouble was the node's
   own CPU (`cfea2e9`). A node also took its own pause for the holders' silence (`7b13d93`). It still happens when all holders are silent for seconds.
2. **Heights that never had a block were called a `gap`,** at 10 of 13 nodes, on the word of one liar's inventory. Only a signed header counts now (`a0c72c7`).
3. **Short of CPU, the mesh collapsed,** and accepted blocks took up to 93 s. `dba3da9` and `1ebee4c` eased that, and it was back at `04f9ed5`.
   Six shortened runs, two at a time on four cores each, looked for the cause. `2fd9afd` gave 82 and 77 %, and broke `polite` in both (18.6 and 10.7 %).
   `04f9ed5` gave 17 %, and 0 without `31b2895`. `ebf6cac` gave 0 without standing grants, which the auditor had wrongly blamed, and 57 % without
   presuming paths narrow, when it broke `polite` (11.0 %). Most had a few late deliveries too. [Other runs](congestion.md) put the older controller as low as 28 %. The cause was not found.
4. **Overloaded lines carried under 80 %.**
5. **A block asked for by hash took 3.001 s** at a node that was catching up. It now goes first (`900367b`).
6. **Blocks were late after a line had become faster,** for two to four blocks.
7. **The header changed and the version did not,** as once before. Old and new nodes linked, old directories opened, and confirmed
   blocks were called `skipped`. `32c134b` raises both numbers, and a test now ties the frames to the version.
8. **Thirteen peers for one block,** at two nodes. The thirteenth was the polluter, which had taken a slot in mid-block, and 48 and 115 kB passed on its links.
9. **A block whose first hops were killed took up to 1.97 s,** and the median node restored nothing from parity. In four earlier runs the same
   block took 1.19 to 1.56 s, with 33 to 43 generations restored. It was found last, and its cause is not known.

### Rules of the audit that were changed after they failed

| Rule | Why it was wrong | What it is now |
|---|---|---|
| No 410 for a recent block | The promise demands an explicit error from a node that is cut off. | 410 `gap` is allowed only then, and "being fetched" is forbidden after 5 s of it. |
| A 410 `gap` needs its event within 1 s | `GET` no longer waits for the event. | The event or the block must follow within 40 s. |
| 12 peers, until the first kill | A polluter's replacement comes after a fault too. | A peer that is cut off during that block is not counted. |
| The oldest block is `too_old` under load | Old blocks now stay while a neighbour catches up. | At the end every pruned height must be, at every node, with the exact `oldest`. |

Each has a planted lie. A second reader has accepted all four. One rule became stricter after the last run: a 410 for
a block that was signed and not confirmed had gone unjudged.

### Tests that were changed

Read: the changes below, and every hunk since `4bc3362` that takes a line out of a test or touches the lab's checker. Those not listed are as strict as before, or stricter.

| Change | What is wrong with it | Since |
|---|---|---|
| `e6775d2`: the experiment without the check plays three blocks, not one | The workload was changed after it failed at 48.5 %. It tests no promise. | Undone in `5755aef`: the first workload passes again. |
| `f5af093`: the rate probe's bounds went from 12 to 15 % and MB | Widened to pass: it measured 13.2 % and 13.0 MB. | Back at 12, in `d8628b2`. |
| `f5af093`: the tests of `Backoff` were deleted | Three behaviours lost their tests. | Tested again, in `d8628b2`. |
| `961c94c`: `once` allows a block that was asked for by hash | One request excused the block on every later disk. | Closed for empty disks, in `7527f28`. |
| `961c94c`: the fuzz test of colliding tags | The tags no longer collide, and the defence is gone. Safety rests on 2^64 hashes. | Stands, and [is documented](../docs/security.md). |
| `de0ed07`: 12 peers for each block, not each height | Looser, but the promise's own words. | Stands. |
| `b438af6`: two tests of the overlay | Their new setups passed without the defences that they name. | Mended, in `4f230b0`. |
| `3a9cea2`, `d9f7d62`: skips after an absence | A case was replaced, and an exact count became a range. | Stands. |
| `31b2895`: lines that become three times as fast | It failed, and gave way to another workload that excuses two blocks and asserts no promise. | `5755aef` brings the first test back unchanged, marked as one that fails: it is finding 6. |
| `c8091a7`: parity for frequent small blocks, 2 MiB for 1 | The workload was changed after it failed. It tests a heuristic. | `5755aef` has 1 MiB again, among 250 members. |

## The first four audits, up to `ad0147d`

Three auditors in turn used a network, client and checker of their own: [audit/](../audit/README.md). None had written
any of the node or the lab. Each extended the audit to what was new, and read the changes to the tests. The last two changed nothing in the node.
A fourth ran it again, unchanged, on the last code.

**At `ad0147d` all eight promises held, and so did the other checks, but `on-time` with little slack:** 2 of 707 deliveries were late,
and one region's p99 was 1465 ms. The run was made once there.
[Earlier runs](#earlier-runs) are below, with those that failed.

### The run

Real processes on **one machine**, with one shared virtual disk and other work beside them: the load was 24 at the start and 20 at the end,
on 32 cores, and the run was confined to 11 of them. There are 13 honest nodes, a polluter
beside the producer, a poisoner of catch-up and an observer. Links have 300 Mbit/s each way, and round trips of 20 to
280 ms between four regions. After 60 blocks of 1 byte to 16 MiB and two skipped heights, 8 MiB are published every 2 s
for 74 blocks, and then 20 more around the producer's own faults. Loss is 20 % for the first 8, and then 30 %.

| Seconds | What goes wrong |
|---|---|
| From 18 | The polluter turns. From 20, one packet in 100 is also sent altered, and replayed 3 s later. |
| 24 to 45 | Two nodes are killed in mid-block, and one is paused for 7 s. Others come back with an old disk, with seven damaged blocks and a damaged log, and with torn logs. |
| 48, 76, 96, 177 | The producer is killed the moment that it confirms a block. It comes back with an intact, an old and twice an empty disk. Only at 96 does it get the bytes again. |
| 58, 86 | Three nodes are cut off for 10 s. One node hears nothing for 6 s. |
| 106, 140 | Three, and then four, of the producer's busiest neighbours are killed about 50 ms before a block. |
| 110 to 130 | The producer is paused in mid-block. One node is killed six times, around its deliveries. One is wiped under load, and asked for nothing that it lacks. |
| 148 | The producer is cut off for 10 s, and is given a block. From here on it cannot reach the lab's peers, which give receipts and have no disks. |
| 168, 186, 195 | The producer is killed before it confirms, with a third of a block sent. Its disk is intact; empty, and it gets the bytes again; empty, and it does not. |
| 204 | The producer dies for good. One node is wiped, and another damaged. |
| 265 | Every log and every height is read again from every running node. |

Each time that the producer is back, it is asked to sign rival blocks. `sabotage.py` plants 41 lies in the record, one at a
time and at least one for each check. All were caught.

### Results

| Promise | How it was checked | Result |
|---|---|---|
| `right-bytes` | Every body against the SHA-256 of what was put, and every announced hash and size. | Held: 4149 bodies, and 2734 hashes against the producer's. The `blake3` package was not loaded, so unlike at `b1153f2` they were not computed afresh. |
| `once` | No height twice on a disk, `seq` without holes, and each log read again agrees with all that was streamed. | Held: 2638 events on 21 disks, 38 logs read again. |
| Cursors | A cursor resumes on its own disk, and gets 410 after a wipe or rollback. | Held: 20 resumed, 8 refused. |
| `on-time` | From the start of the put to the event: over all, by region and by node, with no grace for partitions. | Held: 707 owed, **2 late**; p50 823, p99 1351, max 1589 ms. By region the p99 was 1290 to 1465. |
| The reserve makes up for failed roots | The two blocks whose roots died, which had had 44 and 28 % of the producer's traffic. | **Not in time for all:** the last node had them after 1330 and 1589 ms, and both late deliveries were of the second. `on-time` allows that. The median node restored 44 generations of each, where about 11 spares are usual. |
| `catch-up` | The 64 newest blocks within 60 s of each start, resume and heal. | Held: 31 returns; the slowest took 28.0, 22.8, 9.8 s. |
| Damaged blocks | Served again within 60 s. Bytes, places and manifests are flipped, swapped, cut off or removed. | Held: all 14 files were served again within 6.6 s. |
| No silent gap, and no confirmed block lost | Each block is delivered or in a gap. None of the 64 newest is given up, and no block is called skipped. | Held: 153 confirmed blocks accounted for at every running node, the four that the producer died after among them. |
| Gaps come after about 20 s | Within 40 s of the next block, at nodes that stay up. | Held: skipped heights after 20.1 to 20.9 s, the lost block after 19.5 to **36.1 s**. |
| A 201 or 200 means two other disks | Who has a finished file at the moment of the answer. Before second 148 a lab peer may stand for one. | Held: of 18 later confirmations, two had 2 other copies and the rest more. |
| 503 `unconfirmed` | A producer that is cut off gets it, and one that is not never does. | Held: 503 after 10.1 s, then 409 for a rival, and 200 for the same bytes after the heal. |
| A block that was never confirmed | It reaches all or none. If none, all report the gap and answer 410 `gap`. | Held: with the disk intact it reached all, unasked. Without, all 12 reported the gap. |
| Block files | Each served block is put together from its file by our own reader. All nodes store the same manifests, and a wiped node catches up from them with the producer dead. | Held: 1524 files, 1114 of them out of order, at nodes that had restored 6953 generations. |
| Honest answers | Bytes or an explicit error within 5 s, and no 404 for a block from before a start. | Held: 4149 bodies, 24999 times 404, 2747 times 410 and 5961 times 503. |
| `/readyz` | Not 200 before the node has those of the 64 newest blocks that it missed. | Held: 66 times a node turned ready. |
| One block a height | Other bytes for signed heights, from the moment that the producer is back. | Held: each of 15 rivals got 503 or no answer until it got 409, and the same bytes got 200. |
| `fair` | Every list of peers, five times a second. | Held: 886 distinct peer lists. |
| `cut-off` | At most 20 bad pieces, never forgotten on a disk, and no pieces to the attacker 100 ms later. | Held: 28 cut-offs after one bad piece each. Four were provable enough to be timed from the attacker's side. |
| `clean` | No invalid piece from an honest node. | Held: 1795477 pieces, as checked by the lab's peers. |
| 12 neighbours | Listed peers, and pairs that exchange over 40 kB in one block's time. | Held: at most 12 peers a block on the wire, before the first fault. |
| `lean` | IP bytes counted on the wire, at the median node. | Held: 1.28 times 8 blocks, at a measured loss of 0.200. |
| Footprint | From `/proc` and `du`: CPU during the first 8 blocks, and peaks over the run. | Held: cores: median relay 0.17, busiest 0.18, producer 0.18; at most 282 MiB of memory and 784 MiB of disk. |
| API | Statuses and JSON errors of `PUT`, `GET` and the stream. | Held: 14 cases. |

The run was slower than at `b1153f2`, by 106 ms at the median and 199 at the worst. `ad0147d` releases the reserve later, but this run was also
confined to 11 cores, and one run cannot tell the two apart. That commit came with no test of its own.

#### Earlier runs

| Commit | p99, ms | `lean` | Most cores | Outcome |
|---|--:|--:|--:|---|
| `b1153f2` | 1205 | 1.29 | 0.18 | The same programme. All held, and none was late: p50 717, and 1219 and 1390 ms for the blocks whose roots died. |
| `7e02d84` | 1223 | 1.30 | 0.20 | The same programme, just before that, started on that binary by mistake. All held. It lacks two fixes to the store. |
| `e26f2db` | 1021 | 1.32 | 0.14 | Disks in RAM, and no roots killed. All held once the rule for `/readyz` was corrected (6, below). A gap took 56 s. |
| `aff0595` | 930 | 1.37 | 0.22 | **`/readyz` broke** (6). Its first 8 blocks, played again, gave 1.35 and 0.16. |
| `19e82be` | | 1.33 | 0.17 | Two shortened runs, to try new checks. Three things broke by the audit's own doing: it damaged a lost block's file, asked too soon for a pruned height, and wanted a 404 while a node was still fetching. |
| `efffe3a` | | | | The first audit, which **found 1 to 5**. On an overloaded machine `lean` **broke**: 1.42, 1.36 and 1.48. |

#### The runs on many machines

The fourth auditor read [the runs on many machines](machines.md), but not the records behind it. It reports the failures with six relays a machine fairly,
and its controls support the machines as the main limit, though not as the only one: the controls had no faults, and the older code held with six.
Four a machine is an easier test, not a replacement as strict, so those three failures stand. `lean` at 1,000 nodes was played again at `ad0147d`, after this audit, and held.

### Unmet

These were found by reading. [security.md](../docs/security.md#what-is-not-defended) lists the attacks that are not defended.

- **A confirmation can rest on one copy.** A producer with one neighbour left settles for that after 1.5 s, in a partition too. This is by design.
- **`/readyz` can say 200 while a block is missing:** one that has failed twice, or has come at under ten pieces a second for 18 s (at 300 Mbit/s).
  Since the audit that applies only to a block which at most half of the node's neighbours hold.
  Else one hostile producer could keep every starting node unready. No answer about a block turns wrong: `GET` gives 503 `fetching`, or 410 once
  a gap is reported, never 404, and signing does not depend on it. But the node cannot tell such a producer from its own bad link, so
  "catches up before it answers" holds for blocks and signatures, and for `/readyz` only as far as the blocks can be had.
- **A producer that restarts among a crowd of runaways refuses to sign** until they are off the roster. That is safe, and it loses its turns.
- **Two hostile neighbours that vouch for each other keep the reserve from being released,** since `ad0147d`. This costs time only, and how much was not measured here.
- **Two lying neighbours can make a slow one look stranded** to the producer, which then deals it less of that block. This costs time only.

### What the audits found and fixed

The first five came out of the first audit's runs, and the last out of the second's. Each was fixed, with a test.
So was the framing of an honest root, which the second found by reading.

1. **A confirmed block was lost.** A producer that lost its disk in mid-block answered 200 when it was given the same
   bytes again, and threw them away. No node ever delivered that height. It now takes them back and sends them.
2. **A gap was silent.** The two nodes beside the poisoner never reported that lost block, because the poisoner claimed
   to hold it. An offer is now believed for three tries.
3. **A node was ready too soon.** After a quick restart `/readyz` said 200 half a second before the node had a block that
   it had missed, because no live header is believed to be older than 200 ms. No answer about the block was wrong.
4. **A 201 meant one disk,** which is how the block in the table above was lost. It now waits for two more, and the
   audit no longer excuses any confirmed block.
5. **`GET` for a lost block answered 503 for ever,** even after its gap was reported. It now answers 410.
6. **`/readyz` counted a lost block among its 64.** At `aff0595` a wiped node was ready with 63 blocks, 0.3 s before the 64th.
   It now counts only blocks that can be had. The audit's rule was wrong too: it left out a block that was delivered but never
   confirmed, and so demanded a 65th. It was corrected before the second run. The corrected rule still fails the first
   record. The old rule fails both, the second for that 65th block alone, which came 0.1 s later. A second reader has checked the correction.

The second auditor read these fixes, and as an attacker the receipts, the window and pruning, spares and restoring, the codec's
decoding and mixing (not its kernels), jobs on the packet thread, lags and the lookout. That showed no way to lose a confirmed
block or to deliver wrong bytes, beyond those in [the list of attacks](attacks.md). Two things are looser than they sound. Any three failed
tries end the belief in an offer, so a gap and its 410 can come for a block that still arrives. And a receipt for an old block
is given without reading its file again.

### Not checked here

- **Power loss.** A kill keeps unsynced writes, so nothing here shows that a block is synced before it is announced, or before its receipt is sent.
- **Scale and variety:** more than 16 nodes, several machines or producers (so neither turns, floors by seat nor a crowd of producers), loss in bursts, uneven links, other MTUs, IPv6.
- **Single pieces.** `clean` and the 100 ms of `cut-off` rest on the testimony of the lab's peers, and the count of bad
  pieces examined on the node's own word.
- **Other attackers:** colluders, liars, flooders and hostile producers, and so false spares, trickled blocks, a thirteenth peer
  after faults, greedy fetchers and the keeping of evidence. Nor CPU under attack.
- **What the documents promise beyond the table:** the refusal of older versions, roster reloads and producers' terms, lifting a cut-off, bearer tokens,
  the precedence of settings, key files, the command-line clients, a full or hanging disk, `cursor_too_old`, the systemd unit,
  alerts and metrics, the link's bounds on amplification and handshakes, the simulator's determinism, and every
  figure in the documents. For these there are only the project's own tests and runs.

### How the lab reads the promises

The readings in [testing.md](../docs/testing.md#how-a-run-is-judged) are fair, and those of the clock, the grace, `once`
and `lean` are stricter than they need be. These are lenient:

- A link that works one way only is no path, so nothing is owed across it.
- A refusal by a restarted producer without a quorum starts no clock. This was added after seeds 632, 790 and 984 failed,
  and it is a relaxation. It is sound, because such a producer must refuse, and a test shows that it excuses neither a
  producer with a quorum in reach nor one that has had one since its start.
- The limit of 12 peers leaves out hostile peers, any peer that goes down between the publish and the end of the run, and
  any block near a partition. That is wider than "replacements after a fault".
- A 404 from a returning node is wrong only if the block was published over 5 s before its start. Here there is no such allowance.
- `catch-up` and silent gaps can break only in a run that goes on for 60 s, and `/readyz` is not judged.
- `confirmed` does not judge a call in a run's last 10 s, or one whose copies did not arrive.

### Tests that were changed

| Change | As strict as before? |
|---|---|
| The setup of `a_late_node_gets_in_although_everyone_is_full` | Only one version was ever committed, so there is nothing to compare. It asserts that all are full, and it fails if nodes may not evict for the latecomer. Then only its second limit fails, of ten neighbours. |
| `fae4f84`: a polluted hollow decode gives other bytes, not an error | Yes. It is as exact, and nearer the real decode, since almost every field element stands for some bytes. |
| `129a8d2`: the simulator counts peers by each piece's height | Yes. It counts what is sent, lost pieces and late fetches too. It no longer counts other blocks' pieces, which the promise does not cover. |
| `129a8d2`: the test of a producer cut short no longer wants `catch-up` exercised | Slightly less, with cause. Put back, it fails as "not exercised", since in some cases nobody misses a block. No promise may break, and every node must still get every block. |
| `f29f575`: seeds that once failed run without payloads | Less for `right-bytes` and `clean`, on which none had failed. The same commit makes hollow and full runs agree exactly, not within 15 %. Undone since this audit: they run with payloads again, and pass. |
| `5386f45`, `158c084`: failing seeds were set aside as ignored | All are back in the suite, three of them through the relaxation above. |
| `5159cee`: the hand-over test waits for the new producer's quorum | Yes. The old order could kill a peer that the quorum needed, and no assertion changed. |
| `172c79b`, `772b7ab`: rules for `catch-up` and neighbours | Stricter. |

Every other change to a test or a checker rule, up to that commit, only adds cases or moves code. No scenario file was changed.

The second auditor compared `98b8bf3` with `e26f2db`, by reading:

| Change | As strict as before? |
|---|---|
| `once` breaks if a confirmed block dies with its producer's disk; `catch-up` counts delivered blocks that were not confirmed | Stricter. |
| A 503 other than `not_ready` or `busy` is recorded as unknown; the recorder waits 30 s for a `PUT`, not 10 | Yes. Such a block may be delivered, only with the bytes that were put. The clock still starts at the call, and fewer calls count as refusals that start none. |
| The lab's clients overlap their calls, and put unconfirmed blocks again | Yes, and it keeps the load on schedule. But the kept seeds play differently, so they may no longer reach the faults that they were kept for. The simulator's new costs have that effect too. |
| Three tests of a relay's failing disk ask for one copy. Two of a killed or refused producer ask for none. | Yes. No assertion changed, and with two copies they could not be set up. `copies.rs` covers the default: among three nodes, one bad disk stops all confirmations. |
| `embedded.rs` restarts the relay while the second `publish` waits | Yes. The block is still delivered at the producer before the relay is back. |
| The test of a runaway producer | Stricter: every promise must hold, with a wiped node, and no honest block may be in a gap. It has 10 nodes for 20, and CI adds one with six runaways. |
| The store's tests of retention | Yes for the order of writes. The mesh now decides what is pruned, and `catalogue/tests.rs` tests that. Two expected logs changed: a gap comes one delivery later, and a block just below the window is delivered rather than missed. |
| The fuzz script has no `handle_pruned` | The call is gone. The mesh prunes by itself in a window of 8, and restarts are given what it pruned. Saved inputs play differently. |
| `without_the_check_…` became two tests | **A weaker claim.** One polluter anywhere among 40 no longer has to ruin most deliveries. One beside the producer must ruin 90 %, and 2 % of 300 over half, as a mean of four seeds and only in CI. It tests no promise, and the half with the check is as strict. |
| `an_ineligible_caller_gets_no_answer` waits 1 s | **Less:** it left out a producer's first second. `nor_does_one_that_calls_as_a_producer_starts` now covers that, and passes. |
| The tests of spares fix their share at 8 % | Yes. They are new, and need spares to exist. The default share runs in the simulator and in this audit. |
| The fuzz world wants a manifest for each source generation; the codec's tests no longer get a `Source` from `decode` | Yes. Spares are not stored, and the same source is built from the bytes. |

The third compared `e26f2db` with `b1153f2`, by reading:

| Change | As strict as before? |
|---|---|
| `a_pruned_height_stays_closed_…`: its model disk keeps each owner's highest floor, not the last two | Yes. It was changed after it failed, and gives the node more. But that is what `Ledger` keeps, now that a seat starts anew at each power of two, and a store test shows so. The assertion is the same. |
| `catalogue/tests.rs` became a directory | Yes. Only helpers and keys changed, and no case was dropped. |
| `headers_of_lost_blocks_…` has no restart, and looks after 0.5 s, not 3 | Yes. It wants the same exact answer, which the old rule for readiness cannot give. It no longer covers a node that has just started. |
| The fuzz world drops datagrams to any member beyond the fourth | Yes. Only the new roster of 240 has such members, and before they would have caused a panic. |
| The fake disk has `read_parts` | Yes. It reads the same visible bytes, cut short at the end as the real one does, and fails no less. |
| `runaways_with_long_turns_…`: turns of 8 and a window of 16, for 80 and 128, and a wiped producer too | Stricter: by the journal, the old shape passed without the fix and the new one did not. It was run once more after the rule below was removed, and passes. No simulation has long turns with the full window now. |
| `a_wiped_producer_among_a_crowd_never_signs_…` was inverted | Stricter for safety: it refuses in all three cases, and the rule that could sign twice is gone. It has lost its case that signs, so it would also pass if the height were refused for another reason. |
| At most 64 spares and a third of the block, for 32 and a quarter | Yes, on both sides of each limit. The protocol itself is looser: a hostile producer can name more. |
| The attackers' `shift`, `scale` and `forge` unpack, edit and pack | Yes. The same elements get the same errors. A polluter drops a run whose header it has lost. |
| The spoofer flips a sealed datagram's last bit | Yes. It used to add one to the last 32 bytes. Either breaks the seal. |
| The limit `confirmed` | Stricter: it is new, fails a run, and has a test in which it breaks. |
| The new tests of the reserve use four seeds, not six | Slightly less. The limits and the first four seeds are the same. |

### A newcomer's reading

Someone who wrote none of the code began at the README, followed a block through the mesh and the node's runtime, and
searched the whole tree for repeated code, unused items and dependencies, and names or links that lead nowhere. The codec's
kernels, the link, the overlay and the checker were only searched, not read. From a fresh clone the README's `devnet` (8 nodes),
`sim` and `curl` commands worked. No unused function or dependency turned up.

**Fixed.** The first moves left the hashes of five simulated runs, with hostile peers and faults, as they were.

- The header had changed since 0.1.0, but the protocol's version and the data directory's format had not. So an old
  node would have been let in, and an old directory's headers ignored without a word. Both are now refused, with tests.
- The lock files of `fuzz/` and `baselines/` were stale. CI now notices that, though it builds neither.
- The project's words were explained nowhere, and the journal had no index. See [the architecture](../docs/architecture.md).
- Catch-up, headers and neighbours each had a file that did several jobs. There were two limiters for rates of events,
  two translations of a node's settings, and two methods of `Suite` that only the lab calls.
- With spares, `lean` broke in simulated meshes of 8 and 16 nodes at `2797086`, at 1.41 to 1.45. Their share now follows the loss.
- `block/mod.rs` also held a block's orders and its limit of twelve peers. Those are now `orders.rs` and `seats.rs`.

**Left.**

- The Prometheus page, the work queue and the reader of city tables are written by hand. Each is short, and a crate would save little.

## The false 410s

A node stops believing a lone neighbour's offer after failed tries, so that a liar cannot keep a client waiting. It counted tries that had failed because the node
itself was short of CPU. Since `97041f8` those still lengthen the wait before the next, but count against nobody. The price is that a starved node
may say "being fetched" for longer than 5 s of a block that only a liar offers.

Its author played the audit's `lines` as far as the shortage of cores, old and new side by side on four cores each, on ten machines:

| Code | Runs with a 410 | Share of what the core could do |
|---|--:|---|
| `7b346cf` | 7 of 20, up to 244 answers | 8 to 95 %, mean 52 |
| `97041f8` | 0 of 10 | 7 to 78 %, mean 45 |
| The same without link-time optimisation, which costs a quarter more CPU here | 0 of 10 | 0 to 54 %, mean 30 |

The second column's difference is the fix. The third's is within the noise: a run either keeps up or falls behind for good, and `stable` broke in all but two, both of the old code.
That spread also means that the comparisons above, of one or a few runs each, show less than they seemed to.

## The stories of a chain's host

`chains.py` reuses the network, faults and checks of `offices.py`. These checks and stories changed after they had failed:

| What failed | Why | The change |
|---|---|---|
| `once` and `no_silent_gap`, in a storm of 2,247 blocks | The check. A restored backup's full log rightly began at `seq` 415. | They take the forgotten events from the record of the disk that was copied, if both share a full log's cursors. Six planted lies were caught, and a second reader agreed. |
| `votes_arrive`, for 9 of 94,530 votes | The manual. A new process cannot rule out that the old one took what was sent just after the restart. | The manual states that limit, and the check excuses only votes within it, for a wait of 10 s at most. That is weaker, and a second reader took it as a change of the promise. |
| `signs_once`, `only_signed` and `roster_answers`, in their first run | The scripts read a height in the wrong byte order, and compared the field `dry_run`. | Corrected. |
| `resumes`, in `aside` | The story gave one producer no blocks to confirm. | All three produce. |
| `sets_aside`, after that | The others' blocks moved the window past the stuck block, and its producer gave it up after 51 s. It had no 201. | The others are quiet while it waits, and each producer has two blocks a second, not one. So no story has such a block beside several producers. A second reader agreed. |
