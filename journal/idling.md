# Idling: vouchers in place of polls, and no probe that learns nothing

**An idle node handles 0.49 of the datagrams, wakes a quarter as often, and takes 0.55 of the CPU.** The aim of a third of the CPU is missed.
Under load a relay handles 850 fewer datagrams a block, at the same p99. All this was measured behind the switch `quiet`, and is now the only path.

## The problem

Among 3,000 real nodes an idle one took 70 ms of CPU in 2 s, and handled 600 datagrams a second. Six idle nodes cost their machine a quarter of what busy ones did.

`scripts/idle.py` runs 100 real nodes on loopback, at 30 % loss and with no block. These are the 36 that are no witnesses, in 2 s. The builds ran in turns, on four cores of an overloaded host.

| | CPU, ms | Wake-ups | Sent | Received |
|---|---|---|---|---|
| 0.5.0 | 29.0, 32.2, 29.5 | 209, 217, 213 | 592, 594, 591 | 404, 403, 401 |
| Without the switch | 29.8 | 186 | 583 | 397 |
| **With it** | **16.4, 17.6, 15.6** | **52, 54, 50** | **295, 287, 282** | **202, 204, 200** |

A witness went from 33 to 37 ms, to 25 to 28. Witnesses still poll each other, so a network of 64 members or fewer keeps all its polls.

## The account

What the mean node among 300 sent in 2 s, simulated at 30 % loss. The last pair of columns is the mean of two seeds, and the others are of one.

| | 1 kB blocks, honest | Quiet | 2 % hostile | Quiet | 8 MiB, 2 % hostile | Quiet |
|---|--:|--:|--:|--:|--:|--:|
| Keepalives, and the frames that take their place | 251 | 234 | 254 | 244 | 372 | 375 |
| Polls and other direct datagrams | 204 | 59 | 201 | 57 | 197 | 40 |
| Probes, echoes and handshakes | 2 | 1 | 103 | 14 | 303 | 47 |
| Tests of paths | 5 | 5 | 5 | 5 | 34 | 34 |
| All, sent and received, at the median relay | 874 | 581 | 1,093 | 649 | 21,023 | 20,173 |
| p99, ms | 219 | 211 | 230 | 235 | 670, 656 | 690, 641 |

- **Adverts and inventories were no datagrams of their own.** Nearly all already took a keepalive's place, so to send them more rarely would save only bytes.
- **Polls:** the secret lot has 64 members, and there are ten lookouts. Every poll and every answer woke its receiver. Of the 40 to 59 that are left, about 35 are the witnesses' own.
- **The extra probes beside attackers** came from links that were lost to a cut-off or a shun. Each such loss set off three wide rounds, of 60 members with two copies each.
  For 88 % of one run's wide samples, its start included, the node had 11 neighbours or more, so it would have dialled only a better one.
- **With no block at all,** every node suspected an eclipse, and probed twelve members every 600 ms for ever. That is about 170 datagrams in 2 s, by calculation.
- **Wake-ups:** once the polls were gone, 40 of the packet thread's 70 came from links in doubt. Loss alone leaves a link without an echo for 0.6 s about every half minute, and both ends then tick at 25 ms.
  And on a crowded host each beat's pile of keepalives passed for a stream, which cost a second turn.

## What each change gains

Real, one run each in the dev profile, and each row on top of the one before.

| | CPU, ms | Wake-ups | Sent |
|---|--:|--:|--:|
| Before | 36.9 | 207 | 593 |
| Vouchers, sifted samples and a scout. The table above has their shares. | 22.8 | 103 | 293 |
| A link that loses 10 to 40 % reports fast only after 0.9 s | 20.5 | 65 | 278 |
| Quiet packets are no stream, and keys compare by their first word. Both are on by default, and the simulator still counts those packets. | 18.7 | 59 | 288 |

No interval of keepalives changed. So a neighbour is silent after 0.7 s and gone after 1.5 s as before, other paths are tried after 0.6 s, and loss is measured on nearly as many packets.
The scout costs a round of 600 ms or so when a chain resumes around an eclipsed node.

## Vouchers

A witness signs its newest heights every 2.5 s, and the signature rides from neighbour to neighbour on keepalives. The hard part is its age, since it answers no poll.

| Option | Verdict. All but the last are calculated. |
|---|---|
| A time of day in the signature | "Ready" would rest on clocks that agree, which nothing does today. |
| Nonces gathered up a tree, as in Roughtime | Twelve hops at 30 % loss use half of the 5 s, and one hostile relay silences its subtree. |
| Polls that wake nobody | No datagram is saved. |
| Polls of only as many as are needed | 15 % fewer. |
| A lot that answers unasked for 30 s, with no signatures | 160 datagrams in 2 s, which cost as much as the signatures on the stand-in. It keeps the lot's weak point. |
| **Date each voucher by its witness's clock, as read by the last poll** | Chosen. A node read all witnesses every 30 s anyway. |

`prototypes/vouchers_model.py` searches 3.7 million states, with a network that delays and replays at will, a clock that stops or gains, and a restart. The rule holds, and six simpler ones break.
**The model broke our first rule,** which dated a voucher that had the anchor's own reading. That may have been signed before the poll.

- **The gain.** A node checks about 46 signatures in 2 s, which is 17 % of its profile, or 3 ms. That replaces about 300 datagrams and 100 wake-ups. The simulator does not charge the checks.
- **The bytes** on links rise by about 10 kB a second, and the polls' fall. The 8 MiB runs received 1.283 and 1.279 times the block, against 1.295 and 1.281.
- **The age** of a node's word is about 2 s, by calculation, against 0.6 to 2.9 s with the lot. At 3 s the node polls the witnesses. A follower that has just started waits up to 2 s longer for its pin's word.
- **It is the witnesses' own majority,** so no cut can aim at a node's lookouts. With the switch on, that test of [B19](bugs/b19-ready-outlasts-a-cut.md) passes.
- **A new assumption:** most witnesses' clocks gain under 0.5 % on the node's. If they gain more, and its neighbours also hold the vouchers back, the 5 s grow by the excess over at most 40 s.

## Under faults

Simulated, without and with the switch. Among 100 nodes of which five die in mid-block, three seeds had a p99 of 741 and 715, 959 and 926, and 685 and 694 ms. They received 1.304 and 1.321 times the block.
`partitions-and-pauses` had 503 and 397 ms. `hostile-around-victim` had 529 and 658 among 100 nodes, and 511 and 496 as the mean of four seeds among 70. Those two had blocks of 1 MB.
The second broke `neighbours`, with 13 peers, on one seed of five without the switch and on two with it.

## What stands in the way of a third

Of the 17 ms, sends take 18 %, signatures 17 %, reading and opening 15 %, and sleeping 8 %. Those alone are a third of the old figure. The upkeep takes 32 %, in parts of at most 6 %.

| Not built | Why |
|---|---|
| Keepalives half as often | It takes seven to tell death from 30 % loss within 0.7 s. |
| Keepalives on demand, after two are missed | By calculation 7 a second for 10, and more wake-ups. |
| Fewer signatures, from fixed seats or in batches | It would save at most 1 ms. |

## When the switch went on

The lot and its lookouts were deleted. Outside the lab's `simulator` and `attacks`, the new seeds and the compact format showed four faults of the node. The other failures were tests that knew the old piece's size.

| Test | Cause | Cure |
|---|---|---|
| `a_block_comes_by_hash_after_its_producer_has_left_the_roster` | [45 generators outgrew a packet](bugs/compact-generators-outgrow-a-packet.md). | The link joins what the mesh takes. |
| `shunned_neighbours_are_replaced_unless_nobody_else_is_left`, on 8 of 40 seeds before the switch and on 5 with it | A useless neighbour that loss had silenced for 300 ms was taken for crashed, and shunned for only 2 s. | On the slow beat and a lossy link, only 900 ms of silence show a crash. |
| `a_full_table_waits_for_witnesses_that_restart_*` | Surveys of open skips had backed off to 30 s when the absent witnesses returned. | A witness that hears of a return begins its retries anew. Other nodes still wait up to 30 s to prune. |
| `many_cancels_that_followers_share_with_their_pins_*`, on one seed of six | A sole pin's inventory overtook a lost live header, and its follower was unready for 25 ms. | A node that was synced gives one header 300 ms. A 404 still waits for any block on offer. By reading, a follower that loses every live copy of a header is still unready until it has fetched the block. |
