# What the compact format's seeds showed

**Turning on the compact format, thrift and quiet failed 14 of about 290 tests in `simulator` and `attacks`. Seven had causes in the node, which nine changes cure, and three showed a lab that had gone blind.**
One only had a block that no longer goes down the forest that it tests, and three expected a failure that did not come. All figures are simulated.

Each cure had to leave other runs alone, or it would have reshuffled the seeds again. The target's runs among 24 nodes keep their hashes on three seeds.

## In the node

| Test | Cause | Cure | Before → after |
|---|---|---|---|
| `the_first_block_is_on_time_after_slow_lines_have_healed_in_silence` | The header states the pace of a slow line, five times too slow. Thrift took that for leisure, and sent thin bursts until the block's end. | A block that comes twice as fast as stated is timed by its own arrivals: `View::time_for`. | The mean p99 of 12 seeds: 1,374 → 1,213 ms. 0.5.0 had 1,236. |
| `a_narrow_ocean_path_is_known_before_the_first_block` | All six nodes beyond the ocean had parts of the last generations, and requested them from each other. The toll on a narrow path priced a pull from Europe at 6 s. | No toll on a generation of the tail that has stopped, and whose sender has no more. | Seeds over 2 s: 2 → 0 of 24, and the worst 2,590 → 1,971 ms. 0.5.0 had 5 of 16. |
| `good_nodes_among_a_majority_of_slow_relays_are_lean` | The producer dealt its three good neighbours most stripes, and then penalised them for taking too much. As suspects they were no witnesses, so no stripe was seen to spread, and all parity was released for every block. | What a first hop is dealt beyond a sixth of the block is not greed. | Seeds 1 and 8 received 1.46 and 1.59 blocks, and now 1.34 and 1.36. |
| `blocks_of_an_outage_go_down_the_trees_on_other_seeds_too`, seed 44 | A block left 0.3 s after the first link was back, through two first hops. Before any was seen to relay, the others timed out and took second copies. A block signed with no neighbour also stated the pace of links without loss. | While all its links are under 4 s old, a producer trusts each first hop until its limit. With no neighbour it states the pace at 30 % loss. | The producer sent 3.05 times the blocks. The pace and the rule on greed gave 2.92, and the trust 2.71. |
| `the_block_after_fast_lines_have_fallen_is_on_time_on_other_seeds_too`, seed 60 | Relays that carried 200 Mbit/s cut 2,000 only to 900 or 1,200, since their peak was from before the fall. They went on losing two thirds. | One sample of a fast uplink that meets a queue, and loses over a third beyond its idle loss, cuts to what was carried. | The mean p99 of 24 seeds: 1,301 → 1,266 ms. Seed 60 fell from 1,554 to 1,348, and the worst of 120 takes 1,443. |
| `no_cover_keeps_a_withholder_in_the_trees_for_long`, which still failed with [35 generations](#tests-that-were-changed) | Parents that keep back half were late with only about a fifth of what they were seen to handle. Parity completed the block before most requests had timed out, and those counted for nothing. | In a short, fast block, an overdue generation that parity has replaced counts as late. | The median p99 of blocks 31 to 40, on four seeds each of two covers: 312 → 257 ms. Seven runs gained, and one went from 322 to 476. |

After the heal nodes receive 1.54 blocks for 1.48, as in 0.5.0, and beyond the ocean 1.379 for 1.373. With outages of 150 ms at 1 Gbit/s, the quicker cut made none of eight seeds later.

### What failed

| For | Tried | Result |
|---|---|---|
| The heal | The measured pace for leisure and declining, but not for timeouts | 1,266 ms |
| The ocean | No toll in the whole tail; a toll of what the block lacks; the cure for the last 16 or 32 generations | One or two seeds of 24 stayed over 2 s |
| Slow relays | No greed while most peers are narrow and lack the block | The same figures, and a wider gap in the guard |
| The outage | No parity on demand over new links | 2.91 on seed 44, since second copies took its place |
| | Holding blocks until a link is 0.7 s old | 2.69, but the p99 of 12 seeds rose by 220 ms |
| | The trust for blocks that are sent again too | 2.48, but on two seeds of six such a block stood still for a second |
| The fall | Telling the neighbours of a deep cut at once | Their paths opened 0.3 s sooner, and the block was no quicker |
| | The deeper cut, but only after two samples | 1,295 ms |
| The covers | Shorter rounds, a lower threshold or both, while a neighbour is a suspect | 221 to 503 ms, which is as before |
| | Counting what parity has replaced with no margin | 336 ms |

The ocean's cure at first took a generation of which nothing had come for stopped, however young its request. That changed a run with a block of one byte, fault mix 7401896, and [its open bug](bugs/late-mixes-of-the-sixth-edition.md) showed again.
There the restarted producer had cut off a polluter that was a witness, and stayed at six answers of seven. So that seed holds only by chance.

Seed 7 of the heal still takes 1,520 ms. Its stated pace is under twice too slow, and it is as late without thrift. The ocean still drops half of the first block, since idle limits lapse upwards.

## A thirteenth peer

`no_scenario_file_breaks_a_promise` failed on two files, and the regression suite on one run, all by the waiver of [K9](bugs/k09-more-than-twelve-peers.md).

| File | Cause | Cure |
|---|---|---|
| `partitions-and-pauses.toml` | A whole side lacked the block when its partition healed. A node with twelve peers sought it by hash, and took a thirteenth that lacked it too. | A node that has had peers for a block goes beyond twelve only for a holder, unless its host waits. |
| `hidden-producer.toml` | A polluter's peers had cut it off. It was stuck, and asked a full holder over a link that was 6 s old. | The promise excepts only faults. A node that has not been away or starved, and has seen no neighbour fail for a minute, asks for the waiver only over a link that is 15 s old. |
| `target-100`, seed 31 | A polluter sought by hash a block that it had seen live. That counted as having had no peers, so it claimed the waiver from all its neighbours at once. | Such a search takes the usual steps, unless the host waits. |

The second costs an honest node up to 15 s, if all its peers have left in good order and all its new neighbours are full.

**This is no limit by construction, and we found none.** A member with an empty disk may meet only full holders, `catch-up` says that one must serve it, and a liar can send the same packets.
Only nodes that run our code are held back, which the lab's polluters do. `no_hostile_neighbour_is_a_thirteenth_peer` still expects its failure.

## In the lab

| Test | Cause | Cure |
|---|---|---|
| `without_a_position_the_same_producer_stalls_the_others` | The `runaway` and the `header-flooder` named 42 generators in headers of 45 elements, which every node refused. Their other tests passed with no attack. | They name the header's width. |
| `a_sole_producer_that_is_cut_off_or_just_resumed_prunes_no_block_that_nobody_has` broke `clean` | The lab's audit kept a producer's generators at the first width that it saw. A block signed with no neighbour has narrower pieces. No node sent a bad piece. | It keeps them by width. |
| `a_flattener_adds_at_most_a_quarter_to_the_p99` no longer failed | Rows of the compact format always decode, by Hadamard's bound, so the `flattener` does nothing there. Two more tests passed with no attack. | All three play the dense format, which nodes still relay. The bug stays open for that format alone. |

## Tests that were changed

- **The two of `fast-withholders.toml`.** Its block of 1.4 MB had 35 generations, and now has 32, so it went down the small forest. The file now has 1.51 MB, which is 35 again, and the limits are the same.
  The small forest was as weak in 0.5.0, which nobody had tested. That is [a new open bug](bugs/withholders-stay-in-small-forests.md), whose test plays the old size.
- **`it_fetches_by_hash_in_time_on_other_seeds_too`** expects [CP6](bugs/cp6-by-hash-waits-behind-catch-up.md), which seeds 1 to 16 no longer show. It searches 100.
- **`nor_does_a_spammer`** has no thirteenth peer on its seed, and **`a_stalled_block_has_twelve_peers_too`** found none in 34 runs. Both are plain tests, the second on the two draws that first showed K9.
  A further search would take a minute a run, and a scripted liar shows the bug at once.

## The regression suite

216 runs against the old baseline, before the last cure of K9 and two small changes. Over all cases nodes receive 1.277 blocks for 1.330, the p99 is 678 ms for 681, and the p50 522 for 521. These got worse, in ms. We did not trace them.

| Case | p50 | p99 |
|---|---|---|
| `changing-loss` | **555 → 591** | 847 → 933 |
| `hostile-producer` | **565 → 579** | 663 → 673 |
| `poisoned-catch-up` | **561 → 575** | 671 → 679 |
| `new-producer-every-block` | **578 → 590** | 706 → 691 |
| `uneven-bandwidth` | 630 → 587 | 1,074 → 1,110 |
| `hostile-around-producer` | | 847 → 865 |

Bold rises exceed the comparison's limit. Bursty loss is unchanged, at a p99 of 1,005.

## The new baseline

At `89b1cb07`, none of the suite's 216 simulated runs newly breaks a promise. Together they receive 1.277 blocks for 1.330, at a p50 of 522 ms for 521 and a p99 of 679 for 681. Four cases are slower:

| | p50, ms | p99, ms | Blocks received |
|---|---|---|---|
| `changing-loss` | 555 → 591 | 847 → 933 | 1.287 → 1.239 |
| `hostile-producer` | 565 → 579 | 663 → 673 | 2.427 → 2.366 |
| `poisoned-catch-up` | 561 → 575 | 671 → 680 | 1.271 → 1.221 |
| `new-producer-every-block` | 578 → 590 | 706 → 691 | 1.254 → 1.205 |

We recorded it all the same. These nodes have CPU to spare and are far within the promise, while [crowded machines](real-waste.md) are not, and there the same changes take a quarter off the p99. `changing-loss` is not traced.
