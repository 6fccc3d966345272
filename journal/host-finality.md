# Finality that is the host's

## The problem

A trial as a chain of independent operators halted a healthy consensus through Rhizome's own quorum. With 22 seat holders of 120 equal members stopped, 82 % of the stake was up. `PUT` gave 503, evicting them cured nothing, and a restarted leader signed nothing.
Replacing 4 of 12 validators at once did the same. A chain that has certificates needs none of what the witnesses give, except three things: a guard against signing twice after a lost disk, a meaning for "ready", and a way to tell a new network from an island of empty disks.

## Where the witnesses are left out

| Option | Why not, or why |
|---|---|
| `publish_copies = 0` for all | It already turns receipts off, by a flag that a dozen rules test. Epochs go on beneath it, so the trial's second rotation left all nodes unready. |
| A second node type | A running network could not change, and the simulator would need both. |
| **A dormant confirmer** | Chosen. `Chain` passes each call to the old code, now `Confirmer`, or gives it none at all. The roster wishes for no witnesses, so the epochs are inactive too. No rule of receipts, recall, starts or handovers knows of the mode. |

To the others a dormant node is a witness that is down, and it keeps its epoch's record. So a reload changes the mode both ways, and the way back is that of a restart. Dropping the record was the first idea. It would have made one node's mistaken reload cost a refounding.
The way back needs a `genesis` line, because any number of members may have joined without a record, and would otherwise found a second epoch. The last roster's outline marks the mode in a number that was 0 or 1, so the disk format stays.

## Ready

The polls stay as they are, with another panel: all stakeholders, or 64 seats by a lot that each process draws in secret. So judges, cancels, pins and stale positions behave as before.
This is stricter than "every block up to the position": a host that says 0 after a start would otherwise be ready with nothing.

| Seats | No majority with a quarter down | With a third down |
|--:|--:|--:|
| 32 | 1 in 500 | 1 in 26 |
| **64** | 1 in 69,000 | 1 in 230 |

These are calculated. The lot is not drawn again when it fails to answer, since a minority would then try until it passed. The secret lot that vouchers replaced asked for five eighths, against even splits. That leaves a node in five unready with a third down, so this one asks for a majority, and an even split among over 64 members is a stated limit.
A node polls its 64 every 2 s, as it did before vouchers. Nobody is polled more than its stake's share.

A majority alone lets 7 wiped nodes of 12 be ready with nothing. Asking that voters have caught up does not help, since a new network could then never begin. So members that have never had a block count only if all answer, or if they are a quorum and the host's position allows that the chain is new.
A clock and a transport must always allow that: slots pass without blocks, and transports are all empty after a common restart.

## Signing

The rule lives in the transport, so that `Transport` has it too. The host's word is not saved, since every start needs a new one. A producer that the witnesses have cleared since its start keeps that across the change of mode.
The word does not hold back "ready", as `outdated` never did: a host may need the chain's blocks in order to know what to say.

The simplex example takes its word from the others: one more than the highest view of validators that meet every quorum. Its last final view would not do, since nullified views lie above that. Only a running engine reports its view, because all may have restarted at once.

## What stays

A sole producer's skips are still no gaps, on the word of most of the sample. Calling each a gap was simpler, but breaks the watermark's promise for no gain in truth.

## What was measured

Both of the trial's stories now pass on real processes, once each. They ask only that a header arrives, and the one with 120 members can no longer aim at seats. So a test in virtual time stops 33 of the public lot's 64 seats among 120, and the other 87 nodes stay ready.

| 300 simulated nodes, 5 blocks of 8 MiB, one seed | p99, ms | Datagrams a block, received and sent | CPU a block, ms |
|---|--:|--:|--:|
| Witnesses, with vouchers | 675 | 7,202 and 10,249 | 144 |
| The host's finality | 676 | 7,291 and 10,388 | 147 |

The difference is probably the polls, for which nothing like vouchers stands in. An idle node pays them too.

With its word fixed at 0, the simplex example signs a view twice in `tests/signatures.rs` (2 runs of 2). With the others' views it does not.

Of the first 150 mixes of the seventh edition, four broke a promise. None of the four breaks that promise with witnesses, but a change of mode reshuffles a run.

| Seed | Broke | Seen |
|--:|---|---|
| 32 | `clean` | A producer's own pieces failed the lab's audit, which keeps one width of generators for each producer. |
| 83 | `ready` | A node got a framer's block 4.5 s late, and was unready for 0.5 s while most neighbours offered it. It is [E2](bugs/e02-hostile-blocks-keep-a-node-unready.md). |
| 25 | `polite` | Two downlinks of 200 Mbit/s dropped up to 31 %. The run's only large blocks were two of a spammer's, and the second came after the third block. Each was over in 0.6 s, and the node that dropped most never cut its limit. |
| 30 | `polite` | An uplink dropped 71 %. Its node had lost its saved rate with its disk, and searched again while one of its two neighbours was paused. Trains of padding doubled up to 1,600 Mbit/s on a line of 300 before one counted as congested. The blocks were tiny, so that padding was most of the traffic. |

Neither finality nor a wrong answer has a part in the last three. With `slack` and `lean` the seeds break the same promises, with drops of 22 and 16 %. That was at `232677db`, and they were not played after `e8c33b81`, which shortens such trains.
