# K9. A node exchanges pieces of one block with more than twelve peers

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** Simulated: 19 peers at the producer in draw 402029, and 13 in draw 400397, which is inside the envelope.
Once the checker counted hostile peers, the blocks of a `framer` and a `trapdoor-forger` had 13 too. The one that was read got its last peer after 14 s.
So did a few runs of the regression suite: 2 of 216 before the epochs, and 5 and 7 on two builds with them. Whether that rise is chance is not known. In the first two, a polluter linked to a node 6 and 9 s after a block, and was served it. The stored baseline lists those runs as breaking `neighbours`, so on those seeds it would miss an excess of honest peers too.

**Cause.** Once a block is no longer live, rule S2 waives the limit for whoever says that it was away or is stuck. The waiver has no bound, and nobody can check
the claim. In draw 400397 the claim was true: a node that had restarted 0.4 s before the block missed it, and 4 s later pulled it from seven holders. Three of those had twelve peers already.

**Fix.** The waiver is now the last resort: see [the journal](../twelve-peers.md#the-last-resort).

**Test.** `a_stalled_block_has_twelve_peers_too` in `crates/rhizome-lab/tests/simulator/limits.rs`.
The run of `whoever_takes_far_more_than_its_share_is_shed` and `a_polluter_that_moves_on_is_no_thirteenth_peer` once showed it too. It has ceased to by chance, and
both tests now pass with no excuse. `no_hostile_neighbour_is_a_thirteenth_peer`, in `fuzz/seats.rs`, is expected to fail: a scripted neighbour claims the waiver.
It used to play four polluters among 18 nodes, where 3 of 21 seeds showed the bug. At `2ce0388e` none of 64 did.
The `framer`'s long run is played on 16 seeds again, after a time with only one. Seed 15 showed the bug, and was an expected failure of its own until [the waiver came in steps](#the-waiver-in-steps).
There node 12 had tried a forged block for 50 s, and sought it by hash. It then linked to node 3, which had got the block from twelve others, and claimed the waiver 3 s later. A holder cannot tell whether it is the asker's last hope.
At `3c136249` a node of `partitions-and-pauses.toml` had 13 honest peers.
Its whole side lacked the block when a partition ended. It sought the block by hash, had completed nothing after a second, and waived the limit for a neighbour that lacked the block too.
While one of its peers has offered the block, such a node now waits 2.5 s. Simulated, the file holds again.
The fixes have `a_newcomer_gets_the_place_*` and `a_new_neighbour_is_no_thirteenth_*` in `fuzz/seats.rs`, and `showcase.toml` holds again.

**Cost.** A node whose new neighbours have all served twelve waits a second longer for its first old block.

**Still open.** After a stall or restarts, or if a hostile peer says that it was away, a node may serve an old block to more than twelve peers. That costs traffic only.
No rule keeps both promises. A member that has lost its disk may find only holders that have served twelve, and `catch-up`, which comes first, says that one of them must serve it. A hostile member can send the very same packets.
Letting it take the place of a peer that has left would not lower the count, which is of all peers ever. Making a node that was away wait a second before it claims the waiver was tried, so that holders with room would serve it first.
Draw 400397 and the polluter's run both still broke. In the first the asker had been refused for the 4 s of the block's life, and so was stuck anyway.
In the second it had one neighbour left, which had served twelve. That neighbour saw just what an honest node would send after losing all its others, so it had to serve it.

`hostile-around-victim.toml` showed this in its long form for a time. Every relay but node 4 had cut a polluter off. A minute later it linked to node 4, and claimed the waiver for 23 blocks.
Node 4 never got a piece from it, and was its only neighbour. We considered refusing a member whose polls show that it was never away, and did not build that: an honest node that was starved would then lose blocks.
Neighbours could tell each other whom they have cut off, and a holder could refuse only the waiver on most neighbours' word. That is untried. `nor_do_hostile_nodes_around_a_victim` is a plain test again. It passes by chance: its run now uses no waiver, and the cause remains. `no_hostile_neighbour_is_a_thirteenth_peer` shows that on every run.

**After a broken stream.** In `producer-crash.toml` with 24 nodes and `build_s = 0.15`, about one simulated seed in nine gave a node a thirteenth peer for the second try.
That try is a new block, so a parent pushed to a child whose link was older, although the child had used its twelve places on the stream. A parent that had the stream now waits for each child to answer, as for any block that is sent again.
`a_second_try_takes_no_thirteenth_peer` in `crates/rhizome-lab/tests/simulator/streams.rs` shows it on seed 3.

**With the compact format** two scenario files had a thirteenth peer, and [the waiver is narrower again](../seeds-of-the-compact-format.md#a-thirteenth-peer). Seed 6 of the regression suite's `target-100` had one while thrift was being built, and has none since.

## The waiver in steps

**Found by:** CI, after a change had reshuffled the seeds. All figures are simulated. We logged every admission in four runs. Each thirteenth peer came by the waiver, and none was needed.

| Run | What happened |
|---|---|
| `hidden-producer.toml` among 40, and `target-100` on seed 28 | A polluter's twelve cut it off within 0.3 s. Once the block was 5 s old it asked three and eight new holders, and told all of them at once that it was recovering. One and two were full, and served it although the others had room. An honest node whose neighbours all leave does the same. |
| `framer`, seeds 3 and 13 | Nearly all nodes try a forged block for a minute, and each attempt stalls on the forgeries. That counted as being stuck, so any new link could become a thirteenth. In seed 13 the new peer lacked the block too. |

**Cause.** One predicate waived the limit at both ends at once, and took any stall for a want of peers.

**Fix.** `transfer/waiver.rs` now holds the whole decision, and `Transfer::admit` is still the only way to become a peer. A stuck node asks further holders first, and says that it is recovering only if they bring nothing for 1 s.
New holders cannot put that off beyond 3 s. A forged block counts as stuck only if an attempt has got nothing at all for 3 s, and then only a holder is worth a place.
A node that was away, a host's request by hash and a witness's inherited block wait no longer than before.

| Other options | Why not |
|---|---|
| No waiver at all | A node whose neighbours are all full would never get the block: see above. |
| No waiver for a forged block | It may be confirmed, and a node that all its neighbours refuse would never get it. |
| None for a forged block while an honest peer holds it | We wrote this first. In seed 3 the full node was the only honest holder, so it would not have helped. |

**Tests.** The four runs hold, as does the `framer`'s seed 15, which is back among its 16. The unit tests in `waiver.rs` pin the steps and their bounds.
Of 50 other runs with polluters, among 18, 24 and 40 nodes, 49 have the same figures as before. None of the 50 broke the limit before or after, so they do not show how much rarer it has become.

**Cost.** A stuck node whose own twelve are used up, and whose new holders are all full, waits 1 to 2 s longer. If that happens as the block ceases to be live, it may wait for the next attempt.
Nodes that lack a forged block, and keep passing parts of it to each other, claim no waiver until that ends or a host asks.

**What remains.** Draw 402029, whose producers lose 88 % of their packets for 24 s, gave a producer 13 or 14 peers on 3 of 11 seeds. We did not trace those runs. With the compact format it has none on 17 seeds, and `a_stalled_block_has_twelve_peers_too` is a plain test.

## Second reading

Model-labelled. The argument holds for a member whose earlier peers are gone: any number of places that holders keep free can be used up. It does not show that the runs which still break needed their thirteenth peer, and all four that were traced did not.

The `spammer`'s long run had been left out for its cost. Simulated, it gave node 3 a thirteenth peer for block 56, which we did not trace. With the compact format that seed has none, and `nor_does_a_spammer` in `long_attacks.rs` is a plain test.
The two runs that the stored baseline listed as breaking `neighbours` now hold, and it no longer excuses them.

That run broke again after the next change, and needed no waiver. The spammer had pushed an early block whose header the node put off. Fifty seconds later the node fetched it from twelve others.
A producer whose pieces came without a header now keeps its place: `unheaded.rs` in `rhizome-multicast`.

Draw 400397 then broke again. A restarted node got nothing of a live block, since each new neighbour kept a place for the one that it had displaced. It then claimed the waiver at all ten, of which four had really served twelve.
Such a node now gives its neighbours of that time a second first.
