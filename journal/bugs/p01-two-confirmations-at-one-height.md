# P1 = S1, C13. An honest producer gets a 201 for two blocks at one height

**Status:** fixed. **Found by:** outside review.

**How it showed.** A block was confirmed, and its producer restarted with an empty or old disk beside nodes that had missed it, or beside three liars that answered first. Other bytes at that height got a 201 too, and nodes disagreed for good.

**Cause.** Any two neighbours confirmed a block, and any three synced a restarted producer. The two sets need not meet.

**Fix.** A fixed set of [witnesses](../../docs/guarantees.md#confirmed-blocks), with quorums that overlap in more members than may be faulty. Plain majorities fail with one lying or wiped witness,
a public lot can be ground, and more neighbours still need not meet.

**Test.** `no_height_is_confirmed_twice_and_no_confirmed_block_is_lost` in `crates/rhizome-lab/tests/control_plane/lost_disks.rs` draws kills, partitions, liars and lost disks among 2 to 100 simulated nodes. CI plays 24 draws. Draws 10000 to 11999 all held, with 29,364 confirmed blocks, of which 6,977 were put again after a lost disk. The draws have not been run on `767bc62`, where the other tests fail.
`crates/rhizome-lab/tests/control_plane/witnesses.rs` has the single rules, and `a_wiped_producer_signs_nothing_beside_only_the_nodes_that_missed_its_last_block` in `crates/rhizome/tests/processes/copies.rs` real processes. The eight `wiped_producer_*` stories of `audit/power.py` and the audit's `amnesia` kept one block a height on real processes, 3 runs of 3 each with the first form of the quorums, and once more with [the present one](w01-quorums-of-two-keys-need-not-meet.md).

**Cost.** Real processes, 40 nodes at 30 % loss, by `scripts/confirmations.py`. These are the medians of three runs each, in turns, and include the other fixes up to `f012a28`:

| | `767bc62` | With witnesses |
|---|--:|--:|
| 201 for 8 MiB, ms | 538 | 730 |
| 201 for 1 kB, ms | 17 | 206 |
| Delivery at p99, ms | 712 (709 to 749) | 752 (690 to 800) |
| Received, in blocks | 1.274 | 1.281 |
| From a start to the first 201 on loopback, ms | 166 | 389 |
| The same with one node down, ms | 140 | 1,328 |

Seven members no longer confirm with two of them down, unless the roster lists fewer witnesses.
A minority confirms nothing, and a producer that starts in one sends nothing. Three nodes must all be up for the producer to start. Members that embed only the transport count as down, and so do those that the producer reaches only through others.
The wire has two new datagrams and a frame, the roster a field, and the log keeps one more record for each producer.
Among 12 simulated nodes, whose quorum can spare three witnesses, 32 of 32 calls were confirmed with three gluttons, or with two and an honest node down, but only 6 with four gluttons, and 4 with four and a node down.
