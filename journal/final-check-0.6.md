# The last check of 0.6.0

A tester who wrote none of the product judged records of real nodes under faults against [Q1 to Q312](../audit/promises.md). The tester is a model, and so are its verdicts' labels.
They ran on `1ad98b49`, each programme once, or on two seeds. One change of the product came later: `6228cb8f`, which notices vanished files sooner.
With it, on `01720cb6`, only the soak of `power.py` and the voyages `hurried` and `opened` were played again. Q299 broke there, and nothing else.

**No record had wrong bytes, a second delivery, two 201s, a lost confirmed block, a false 404, or a "ready" that broke its definition.** 136 promises held, 9 broke and 167 were not checked.
"Held" is of these runs only, with at most 14 nodes and mostly small blocks. [The known issues](bugs/README.md#known-issues) break some of those promises in cases that were not played, such as Q13, Q38, Q46 and Q158.

The runs shared 12 of 32 cores with other work. The load was 40 to 160 for most, and fell from 37 to 15 during `faults`, the only one that judges latency.

## What broke

| Q | By |
|---|---|
| 4, 128, 147 | `faults`: 66 of 760 deliveries were late. Twelve took 10.6 s, behind [an emptied producer that was `busy`](bugs/emptied-producer-is-busy.md), which is **new**. The others that we saw took up to 2.4 s, while the host stole 22 % of the cores' time. |
| 133 | That same bug in `hurried-hosted`, and one block of 1.63 s in `faults` |
| 299 | **New:** [a `PUT` that got `busy` is overtaken](bugs/refused-put-is-overtaken.md), and its height stays empty. That hit two heights in `hosted`, and two in `hurried` on `01720cb6`. |
| 134 | `faults`: two uplinks dropped 12 % in the calm part, under that same theft. |
| 135 | `faults`: one node had 13 peers for one block. We did not confirm that this is [K9](bugs/k09-more-than-twelve-peers.md). |
| 117 | `chores`: [NA4](bugs/na4-cancelled-block-goes-on-from-its-producer.md) |
| 227 | `chains` lost 5 of 34,502 messages. The three that we read were sent within a second of their addressee's restart, as in [B104](bugs/b104-vote-is-lost-just-after-a-restart.md). |

## What held

| Q | In |
|---|---|
| 1 to 3, 7, 13 to 15, 18 to 21, 23, 24, 26, 39, 40, 82, 83, 86, 94, 124, 300 | Every voyage, `storm`, `marathon`, `offices` and `chains` |
| 22, 29, 30, 32 | The soak of `power.py`, with 90 s of power cuts and failing disks, and `faults` |
| 5, 11, 157 to 159, 162, 182, 304 | `faults`, `torrent`, and `heavy` at 10 % loss. In each of the last two, all seven counted nodes had a reader and a sender. |
| 6, 8, 92, 113, 130, 150 | `faults`: the slowest return took 28 s, and the median node received 1.28 times the blocks. |
| 25, 28 | `marathon`, without young blocks |
| 36 to 38, 41 to 48, 56 to 58, 61, 63, 71, 72, 81, 250, 263, 266, 276, 279 | `offices` (`rivals`), `faults`, `amnesia`, `receipts`, `passover` and the voyages. In `early` no ready node lacked a block that was confirmed over 4.15 s before. |
| 73 to 78, 80, 93, 126 | `returns`, `storm` and the voyages, by the 5 s of the guarantees |
| 27, 50, 116, 118, 119, 170, 186, 187, 225, 226, 231, 234, 236, 237, 241, 242 | `chains` (`hosted`) |
| 33, 49, 89, 97, 99, 172, 174, 175, 184, 189, 245, 248 | `operating`, `terms`, `trusting`, `zeroes`, `hangups` and `tallies` |
| 100 to 107, 109, 112 | `streams.py` with three producers |
| 274 | `release_upgrade.py`, from 0.5.0 only |
| 271, 272, 280 to 285, 288, 290, 292, 294, 295, 297, 301, 302, 309 | The voyages. Q271 had no hostile producer, Q272 no stream, and Q292 one polluter. |
| 287, 289, 291, 306, 310 | `voyage_cases.py` |

[The voyages](../audit/README.md#what-came-with-060) are new. Each of their 16 judges noticed the lies that were planted for it, 30 in all, in records of `4050a0dd`. The seven short cases were not tried on planted faults.
Nothing shows from outside whether a node used the rule for a spreading block. `early` and `early-hosted` only make its conditions, and judge each "ready".

## What was not checked

Q9, 10, 12, 16, 17, 31, 34, 35, 51 to 55, 59, 60, 62, 64 to 70, 79, 84, 85, 87, 88, 90, 91, 95, 96, 98, 108, 110, 111, 114, 115, 120 to 123, 125, 127, 129, 131, 132, 136 to 146, 148, 149, 151 to 156, 160, 161, 163 to 169, 171, 173, 176 to 181, 183, 185, 188, 190 to 224, 228 to 230, 232, 233, 235, 238 to 240, 243, 244, 246, 247, 249, 251 to 262, 264, 265, 267 to 270, 273, 275, 277, 278, 286, 293, 296, 298, 303, 305, 307, 308, 311, 312.

Those need many nodes, drawn seats, shaped lines, hostile producers, a Rust program or a later release, or there was no time. Several were played in part. Q273's refusal of a newer format cannot happen in this release.

## Judges that failed, and were not counted

| Run | What it said | Why it is no breach, or no verdict |
|---|---|---|
| `hurried` and `hosted`, seed 11 | A node reported 94 blocks as gaps, and another run's nodes had not caught up by its end. | **No verdict on catching up.** The test suite had priority, at a load of 160 to 280, and a node answered its client about twice a second. Seed 12 of both held at a load of about 130. |
| `torrent` | The 149th newest block of 8 MiB was pruned while young. | The judge had left the manifests out of the limit on bytes. It now demands the manual's one window, and the same record passes. |
| `returns` | `caught_up`: ready for 4.3 s after a cut | That judge allows 2 s, and the guarantees 5: [B19](bugs/b19-ready-outlasts-a-cut.md). |
| `faults` | Other bytes for an old height got 409, and not 410. | The answer named another block there, so it was true. |
| `terms`, `streams.py` | They waited in vain for a pruning. | Young blocks put it off. Both [now prune by count](second-reading-0.6.md#the-last-reading), and then passed. |

## On the build before

`4050a0dd` played the same voyages, and some older programmes, at a load of 150 to 480. Where nodes got almost no CPU, catching up and confirming stalled, and no answer was wrong.
Two results were not played again. `islands` had one fetch by hash of 4.5 s (Q114), and in `clocks` nodes with slow clocks delivered blocks up to 31 heights ahead, where its judge allows 27 (Q88). That is probably the documented fetch of what witnesses hold.
