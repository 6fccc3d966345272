# Honest neighbours that were starved, evicted or expelled

> **Partly superseded:** the rule for a thirteenth peer (see [twelve peers](twelve-peers.md) and [unasked pieces](unasked-pieces.md)).

**Several defences against attackers starved, evicted or expelled honest nodes.** Suspicion now slows a peer and never refuses it, and memory is charged by what
has arrived and not by what a header claims.

Each defence here was meant for an attacker, and could be turned on an honest node by bad luck or on purpose.
All figures are single runs.

## Blocks that never arrived on an idle LAN

Four processes on one 8-core machine, with a round trip of 1 ms, no loss and 15 blocks of 8 MiB. Simulations ran on up to three of the
cores meanwhile. The kernel dropped nothing at any socket.

| | Rate, Mbit/s | Never delivered, of 45 | p99, ms | Pieces dropped in inboxes | Received, in blocks |
|---|--:|--:|--:|--:|--:|
| Before | 10,000 | 27 | never | 678,000 | 11.5 |
| | 3,000 | 5 | never | 376,000 | 3.4 |
| After | 10,000 | 0 | 185 | 101 | 1.11 |
| | 3,000 | 0 | 185 | 529 | 1.12 |

A neighbour's pieces are checked 20 at a time, which is slower than such a link. Its inbox held 1,024 and dropped the rest. The sender saw
no rank rise and sent them again into the same full inbox. After nine generations sent three times over it took the receiver for a glutton,
and sent nothing more for as long as the block was in memory, which the receiver's own requests saw to. The simulator had shown the first half all along
(1.48 blocks received at 3,000 Mbit/s), but no scenario had fast links and short distances together.

Two things were wrong, and both are changed.

- **The inbox's bound was the wrong one.** A piece that raises a rank is kept anyway once it is checked, so the block's size already bounds those.
  The 1,024 now apply only to surplus and to pieces with no manifest in sight. Flow control in statuses would also have worked, but it adds a field
  and a round trip to save memory that is spent a moment later.
- **Suspicion ended in a refusal.** A sender cannot tell a glutton from a neighbour whose socket overflows, so it may only slow it down. Beyond the old
  limits a neighbour now gets 256 generations and then 16 a second, after everybody else. That is about 8 Mbit/s at 30 % loss, however many blocks it orders.
  Forgetting the counts after a while was rejected on paper: it renews the allowance of every block in memory, and that fills the uplink.

## Headers without blocks evicted a block

Memory was charged by the length that a header claims, so ten signatures filled it, and the block that had been idle longest left.

| Who makes room | The attacker's answer |
|---|---|
| Blocks without a manifest first | Sign one manifest. |
| Charge a generation in full once anything of it has come | One junk piece claims 32 times its size. |
| Charge what has arrived, and the emptiest leaves | An honest block is empty for its first 100 ms. |
| Charge what has arrived, and the idlest leaves | Fill the memory slowly, then touch each block with one piece. |
| **Charge what has arrived, and the oldest unfinished block leaves** | Fill the whole memory, or its 48 places, after the honest block began. |

Only the first and the last were run. On `scenarios/attacks/evictor.toml`, simulated, the p99 was 19,831 ms before, 951 with the first, and 659 with the last.
The producer with the most blocks still makes room first, so filling the places takes 48 keys.

## A feigned round trip got neighbours expelled

A header's claimed age was capped, but half the round trip was added to it, and that is the neighbour's word too. A block could so be born older than
the time at which neighbours are marked, and all who had yet to answer were deaf. Capping the second term alone would still let an attacker
take 400 ms off everyone's time to answer. So marks also go by how long the block has been open here, which nobody else can change.
On `scenarios/attacks/deafener.toml`, simulated, 456 expulsions became none, and the slowest delivery went from 5,710 to 672 ms.

## Five fault mixes

Five of 8,000 fresh seeds broke a promise, for three reasons. Each has a direct test, because any change of behaviour reshuffles a seed.

- **810738, `confirmed`.** A producer saved a block, stopped before sending it, lost its disk, signed the same bytes again under a header with
  another pace, and then got its old disk back. Every neighbour held the bytes, but receipts named the header. They now name the hash, which is what the
  client asked about. Neighbours still keep the two headers as evidence.
- **823190, `on-time`.** A node reports on a stalled block every 200 ms, and the link's outages came every 66.7 ms. Seven answers in a row were lost,
  after which the producer refused the generation, as on the LAN. It first looked like a fault of the restarted producer. The interval is now random.
- **820923, 823077 and 823164, `neighbours`.** A node restarted and found twelve neighbours within a second. An earlier one, whose link had yet to time out,
  served its old standing order as a thirteenth. A neighbour that has been silent for 700 ms must now ask first. With six of 24 nodes restarting
  in the 1.5 s before a block, that took the breaches from 12 of 40 simulated seeds to 2. What is left is a restart in the last 700 ms. A shorter limit would
  cost live links a round trip: at 30 % loss, four keepalives in a row are lost about once in 120 times. Those pieces go to a session that no longer exists,
  and the new neighbours are replacements after a fault, which the promise allows.
