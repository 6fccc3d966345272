# Mixes of changing rosters

**Problem.** The fault mixes give all nodes one roster for a whole run, so none could find a wrong answer that a change of witnesses causes.
The design of epochs had a model, which has no time, links or pins, and runs none of our code.

## Where they live

| Options | |
|---|---|
| A seventh `--edition` of the simulator's mixes | Its scenarios are fixed before the run, with one roster and one set of settings. An operator who reads `status` and then decides does not fit. Not built. |
| Drawn histories on the control plane's `Net` | Chosen: `crates/rhizome-lab/tests/control_plane/roster_mixes`. It runs the real mesh and chain, and gained slow disks and a meddler on the wire. The earlier editions keep their seeds. |

Liars run an ordinary mesh, and the meddler rewrites their posts, names, pages and poll answers, in direct datagrams too. Quorums are worked out apart from the node.
A seed costs about 0.9 s of CPU on a loaded machine. One in 200 has 66 to 80 members, and costs some 25 s. A seed's history depends on the node's timing, so it changes with the code:
a seed that passes after a fix proves nothing, and each finding needs a test of its own.

**Not played:** the real 0.3.0 binary (disks are only made to look as it would leave them), the store's files, HTTP, lying producers, and lying sentries.
The ledger and the refusals of `reload` are played only in the [wide histories](#wide-histories).

## Chance was not enough

The first version drew faults as the model does. Of seven weakened rules, it showed a wrong answer for one in 68 seeds. Real handovers take a few hundred milliseconds, and real blocks reach everybody.
So four ambushes were added: a rift that stops only blocks while the office crosses it, a bare quorum whose faulty members then forget, a forgotten header, and emptied holders.
With those, all seven show.

Wrong guesses about what to demand:
- A ready node needs the newest 64 heights only as far as its `retain_blocks` reaches, and the mesh prunes a moment before the disk says so. Both first showed as false alarms.
- A follower with a wider window than all its pins stays `not_ready` while the witnesses hold a block that its pins have pruned. The mixes no longer draw that.
- A producer may say `busy` for a minute while it gives up on an old block. The mixes wait 75 s, and count waits over 10 s.

## Results (all simulated)

**Before epochs,** with the operator going by the roster alone, 24 of 199 seeds gave a wrong answer: 21 a false "ready", 2 a false 404, and 1 two 201s. That was the version without the rift.

**While epochs were being built,** they found:

| Finding | Kind |
|---|---|
| A witness with over half of the old weight stayed ready on its own vote after it had moved on | false "ready" |
| A node was ready once it had handed a rival to the disk, before the disk had it | false "ready" |
| A sole witness proved its own skip over a height that it had closed | silent gap |
| "Over half of the others" never came true for a heavy witness beside one silent one | stall |
| A new witness never fetched a block that all its holders had cancelled | stall |
| `publish_quorum` counted members that have no stake and are gone | stall |
| A producer that is a quorum alone waited for a first answer | stall |
| A producer that is the only witness guarded a block whose copies could never come | stall |
| After a disowning, a new producer can sign the block that frees a handover only with `highest-signed` | cost |

**Seeds 0 to 4,999, before the last of those were fixed:** 70,228 blocks confirmed, 144,222 404s, 10,959 handovers, 279 refoundings, and 3,305 lost disks of faulty nodes.
New bytes were put at a confirmed height 10,010 times, and a ready node was asked for a confirmed block that it lacked 11,472 times.

| Outcome | Seeds |
|---|--:|
| Two 201s, two successors, a false 404 or a false `gap` | 0 |
| A silent gap | 1 |
| A false "ready", probably the rival's | 1 |
| A stall: 2 waits for a first answer, 1 guarded block, 1 `publish_quorum`, and 3 of one node that stayed `syncing` among eight sound ones, cause unknown | 7 |
| Cured by newcomers joining without stake | 158 |
| Cured by one more block | 5 |
| Cured by loading the abandoned roster | 1 |
| Cured by a refounding | 0 |
| A producer was `busy` for over 10 s after all was whole | 12 |

**Seeds 0 to 4,999 again, on 06b3d2e2 with the next two fixes, c1073644 and 3bc9d6c0.** All 5,000 ran: 70,822 blocks confirmed, 145,103 404s, 10,938 handovers, 289 refoundings, and 3,242 lost disks.
Three failed. Each now has a fix and a scripted test.

| Outcome | Seeds |
|---|--:|
| Two 201s, two successors, a false 404, or a false or silent `gap` | 0 |
| A false "ready": [a lot from another roster](bugs/lot-of-another-roster.md) | 1 |
| A stall: [a follower whose pin has only a rival](bugs/follower-never-hears-of-a-rival.md), and [a block that only absent witnesses could confirm](bugs/sole-witness-stays-busy.md) | 2 |
| A producer was `busy` for over 10 s after all was whole (counted by the block) | 6 |

The three nodes that stayed `syncing` in the first run [had only two links](bugs/node-stays-at-two-links.md). Why is still unknown.

**Seeds 0 to 4,999 a third time, on 2ca92cbc: none failed.** They had 70,941 confirmed blocks, 148,571 404s, 10,899 handovers, 279 refoundings and 3,254 lost disks, and took 196 s on 32 cores.
Newcomers had to join without stake on 155 seeds, and 4 needed one more block. None needed the abandoned roster, or a refounding as a cure.

## Weakened rules

Each was broken by hand, and played on 20 to 88 seeds, mostly of the kind that suits it.

| Shown by | Weakenings |
|---|---|
| Two 201s | answers of any epoch count; a quorum is a majority; receipts where closed; receipts after moving on |
| A false "ready" or 404 | a read of just half; answers out of office count; floors are ignored; a cancel unlists; a dispute excuses; no copy; copying too soon; `above` is ignored; trusting 0.3.0; trusting 0.2.0; empty disks vote; an empty disk asks only the parent |
| A silent gap | a header's skip is believed |
| Following a liar | following anyone |
| A stall | seats count in place of stake; no roll call of the wished set; never following; closing on any word |
| **Missed** | no late office; the child is ignored; a handover needs the bytes of disowned blocks; the copy forgets skips; receipts under a skip |

The first three misses could only stall, and the other two need a silent gap after several rare steps. The model's two mistakes of the operator, too many newcomers and a roll-back to 0.3.0, were not tried.

## The rule for empty disks, in the model

A copy of the model got the rule, and histories in which one of 3, two of 4 or 5, or three of 7 holders come back empty while the others are down. The rule as first worded failed twice:

- Tested on the parent's set alone, it gave a false "ready" in 66 of 300 histories in a later epoch. An empty witness must also hear sound ones that meet every quorum of its *own* set.
- "Over half of the others' weight" stalled 2 of 300 histories with a third faulty. It is now also enough that the silent ones weigh under a third.

With both changes 5,700 histories kept every invariant, and each of 28 weakenings broke one. One cost stays, in 4 of 2,000 small histories: of three equals,
a newcomer that has not taken office cannot do so once another has died, since that looks just like a lost disk.

## Wide histories

**Problem.** 5,000 seeds passed, and testers then found lost blocks and wrong answers in 0.4.0 on real processes. A history confirmed 14 blocks on average, so none neared a window or the 64 of "ready".
No node had a judge or a failing read. Nothing checked that a confirmed block still existed, or that a 409 was true. "Ready" was excused for any height that any mesh had pruned, which is the code's own rule.

The wide histories are a second series of seeds, in `roster_mixes/wide`. The first series plays as before: on 77238ca7 its 68 seeds gave the same tally with the new code and without.

| Added | How |
|---|---|
| A real ledger | `control_plane/store.rs` writes, prunes and recovers by the node's `Ledger`. Its reader is a model of the node's, and must be kept in step by hand. No archive keeps pruned blocks. |
| Real roster checks | The node's own, at each reload and start. After a refusal the operator restarts the node, as the message advises. |
| Long chains | Bursts of up to 140 blocks, with windows from 6 to 200. A history confirms about 150 blocks. |
| Five troubles | Judges, failing reads, lost files, windows that change, and positions that lag or fall. A history has each with a chance of 0.35. |
| Two endings | Each witness's disk is replaced as soon as all say "healthy". A quorum is lost, and returns after the refounding. |

A history now goes on after a wrong answer, so that a common breach hides no rare one. A seed costs about 2.6 s of CPU.

**What the checks go by.** The window is the newest `retain_blocks` signed heights, by the lowest setting of any node. A refounding owes only the blocks of which every quorum of its witnesses has a sound holder.
An accepted block may leave its producer's disk once a quorum has had it, or if it was disputed, cancelled, refused by a judge or disowned.

Wrong guesses about what to demand:
- A gap was judged by the window of the moment, which a restart may have widened since.
- A node that has delivered a loser need not wait for the winner, even after it has lost the loser's file. The guarantees say so.
- A liar disputes any height by naming a block there. So an undisputed 409 is a breach only where nobody lies.

### 0.4.0 fails them

Seeds 0 to 1,039 on 77238ca7, simulated: 155,987 confirmed blocks, 2,874 handovers, 159 refoundings, 404 replaced disks, and 45,619 repeated `PUT`s.

| Breach | Seeds of 1,040 |
|---|--:|
| Two 201s at a height | 17 |
| No sound witness in office has a confirmed block of the window | 132 |
| All are "healthy", and a witness with another disk lacks such a block | 18 |
| A false 404 | 32 |
| A false "ready" | 222 |
| A 409 for confirmed bytes, at a node that has them | 323 |
| The same at a node that has not | 16 |
| A 409 at a height with one signed block, with liars or without | 68 |
| A producer prunes an accepted block for its own later ones | 25 |
| Other producers' blocks push one out | 49 |
| A stall | 14 |
| A false or silent gap, two successors, pruning within the window, or a refused roster that is in force | 0 |

Another 10 were flagged as ready without a file. The four that were traced were all the second wrong guess.

### With the cures

800 seeds on a draft of the cures showed no loss, but three stalls that "a waiting header excuses nothing" had brought or laid bare. 5706153f mends them:

- The gate dropped an ignored header while it asked the neighbours again, and so asked for ever.
- An inherited block counted as missing, although its header was never shown to the judge.
- [Confirmed blocks found no place](bugs/confirmed-block-finds-no-place.md).

The first two have no scripted test. Two scripts for the first passed without the fix, so only its seed showed that the fix works. That of the second is argued.

**Seeds 4,000 to 4,999 on 92575136,** simulated: 160,493 confirmed blocks, 2,771 handovers, 161 refoundings, 381 replaced disks, and 43,714 repeated `PUT`s.

| Breach | Seeds of 1,000 |
|---|--:|
| Two 201s, a block without a custodian, "healthy" too soon, a false 404, a false or silent gap, or a pruned accepted block | 0 |
| "Ready" without a block that the node never delivered | 0 |
| "Ready" without the file of a delivered block. The fault was the model's, which read a second copy of an abandoned block. It now loses both. | 1 |
| A 409 for confirmed bytes, at the node that gave their 201 | 0 |
| [The same at a node with no record of it](bugs/wiped-producer-refuses-confirmed-bytes.md) | 27 |
| [A 409 at an undisputed height](bugs/handover-shuts-an-early-block.md) | 1 |
| A stall, each of [a node whose pins do not deliver a block](bugs/pins-starve-a-follower.md) | 6 |

The main test fails on every kind of breach but the three in its `OPEN`, which have scripted expected failures. Stalls are sorted by what the unready nodes lack, so another stall that coincides with an open one could pass for it.
